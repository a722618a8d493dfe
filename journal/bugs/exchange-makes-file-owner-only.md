# A colleague's exchange of two files makes one owner-only

**Found by.** An independent tester (a model), on real processes.

**Symptom.** One of two files had the local mode 0640, and the other 0644. After a colleague exchanged their names, one had mode 0600 on that
device. 045537e3 does the same.

**Cause.** By reading: the first install gives its path the restriction of its source. `InstallAccess.tryInheritFromSource` then sees a
restriction at both paths of the second install, and chooses owner-only.

**Fix.** Two equal restrictions need no stricter one: `FileSystem.hasEqualAccess` compares mode, group and access list. Both files end with 0640.

**Cost.** On Windows two explicit lists still give owner-only.

**Tests.** `regressions/files/exchange_makes_file_owner_only.py`.
