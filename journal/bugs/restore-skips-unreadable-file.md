# A restore reported an unreadable file as unchanged

**Found by.** An independent tester (a model), on real processes.

**Symptom.** `flette restore PATH --version ID` of a file with a bad sector printed "1 unchanged" and exited with 0. The file still gave `EIO`, and removing it
to get a new download would delete it everywhere.

**Cause.** The restore compares the requested version with the hash in the index, and does not read the file.

**Fix.** Fixed: [history-tools-miss-or-misread](history-tools-miss-or-misread.md) has the change, its cost and its test.

**Tests.** `restore_skips_unreadable_file.py`.
