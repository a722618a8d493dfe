# A renamed file is unreadable from 3 of the servers of its move

Found while reviewing the limits of renames, and shown on real processes by an independent tester (a model).

**How it shows.** A file is renamed while 3 of its holders are down, so 3 others take the move. A new device that reaches only those 3 has the
name and no content.

**Cause.** A move references no content. It prefers the content's holders, but needs any 10.

**Open.** Only a copy of the content on the move's holders would fix it. A rename of a directory would then copy all its files, and wait for
that. This was not attempted. No version is at risk: all 10 holders of the content must be unreachable.

**Test.** `regressions/load/rename_with_three_servers.py`, which is expected to fail.
