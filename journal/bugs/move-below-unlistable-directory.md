# A move below a directory that could never be listed was published as a delete

**Found by.** An independent tester (a model), on real processes.

**Symptom.** `Drop` had mode 0300. After `mv plan.dwg Drop/2027/`, the other devices deleted the file.

**Cause.** A delete waits if a blocked tree has changed. The change times below an unlistable directory cannot be read, and that counted as no change.

**Fix.** A directory that can be searched but not listed, and whose link count does not exclude subdirectories, has an unknown change time. It holds every delete of the device, and `status` names it. One that cannot be searched, such as `lost+found`, holds none, since no rename by this user reaches below it.

**Cost.** Availability: while such a directory is in the working copy and not ignored, no delete of that device is published. A move there by another user is still a delete.

**Tests.** `move_below_unlistable_directory_deletes_file.py`, in CI. It needs an unprivileged user, which a unit test under root lacks.
