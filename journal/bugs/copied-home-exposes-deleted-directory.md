# A copied home revives an owner-only directory with default permissions

**Found by:** an independent tester (a model).

**Symptom.** A home is copied to a new disk, and its user saves a file in an owner-only directory before the first start. A colleague has deleted that directory.
It returns with mode 0755 on the other devices, so their other users can read the file. Without the copy, or in a small folder, it returns with 0700.

**Promise.** Owner-only syncs, and a re-created entry keeps its restrictions.

**Cause.** From reading the code: if the delete is merged before the scan reaches the directory, `FileMatcher.matchReplacedVersion` matches it by its dot alone.
`LocalFile.ofReplacedDot` gives it a link without permissions, and the save publishes that link in its chain. 77487081 has this too.

**Fix.** That link is owner-only if the directory is so on the disk, as that of a new directory would be.

**Cost.** A restriction that a colleague had lifted before the delete returns with the directory. No further I/O.

**Tests.** `LocalFileTest`; `regressions/files/copied_home_exposes_deleted_directory.py`
