# restore --output left an owner-only file readable while it downloaded

**Found by.** An independent tester (a model), on real processes.

**Symptom.** The temporary file had content and mode 0644.

**Cause.** The permissions were set after the last write.

**Fix.** They are restricted before the first.

**Cost.** None measured.

**Test.** `regressions/files/output_download_readable.py`.
