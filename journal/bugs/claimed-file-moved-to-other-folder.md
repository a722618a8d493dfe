# A claim's mode is published in another folder

**Found by:** an independent tester (a model).

**Symptom:** A colleague moved a directory with a claimed file to another shared folder. The file was read-only there on every
device, also for the claimer and after the release.

**Cause:** From reading: each folder has its own `ProtectedFiles`, so the other folder captures the cleared write permission as
the user's.

**Fix.** Open.

**Tests:** `regressions/files/claimed_file_moved_to_other_folder.py`.
