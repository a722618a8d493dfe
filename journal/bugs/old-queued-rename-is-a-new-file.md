# A rename that 0.1.0 had queued was published as a new file

**Cause.** That release queued a rename only as a spooled copy under the new name. The migration captured the copy as a creation before a scan could pair the two.

**Fix.** `LegacyQueue` captures a move if a spooled file has a free name, and the inode, metadata and content of another row, with a new change time. The first attempt
required a removal mark, which that release never stored.

**Limit.** The migration does not read the disk, so a queued hard link counts as a rename. The scan then publishes the first name as a new file, and both names stay.

**Test.** `regressions/load/upgrade_publishes_queued_saves_twice.py`.
