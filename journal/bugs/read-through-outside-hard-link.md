# A read through a hard link outside the folder causes a false conflict

**Found by.** Code review by a model. A script on real processes confirmed it.

**Symptom.** An editor loads a document of the `lockless_types` through a link outside the folder, and saves it at its path inside. The save
conflicts with the version that it had loaded. Nothing is lost.

**Cause.** inotify reports a read only to the directory of the name that it used.

**Rejected.** A watch of the inode would see the read. But a snapshot made of hard links would then count as a reload whenever a backup reads it,
and the next save would replace a colleague's version with no conflict. It was not built.

**Test.** `read_through_outside_hard_link.py`, which shows that it is [undecidable](../undecidable-cases.md#documents).
