# A load through a mapping did not protect a lockless document

**Found by.** An independent tester (a model), with `lockless_mapped_load_hides_conflict.py`.

**Symptom.** A stale save replaced a colleague's version with no conflict.

**Cause.** A mapping raises no `IN_ACCESS`.

**Fix.** Any open by another process counts as a load. It ends a pin only if the access time is later than the install, which a mapping causes and an open alone does not.
The daemon reads such documents with `O_NOATIME`.

**Rejected.** `IN_CLOSE_NOWRITE` is not reported for a file that was replaced while mapped. The first version also filtered the daemon's opens of directories, and
deadlocked with the registration of a watch; no simulated test has that code.

**Cost.** More events in watched directories. Not measured. With `noatime`, a reload through a mapping gives a needless conflict.

**Tests.** The script.
