# A restore before the first start after 0.1.0 was published

Found by an independent tester (a model). The old bytes replaced a colleague's edit, and a newer file was deleted.

**Cause.** An index of 0.1.0 has neither an identity nor a change count.

**Fix.** It has the size of `shown-v1`, so a shorter log now shows a restore. That size is unknown if the daemon was killed within
2 s of a change, and such a restore stays undetected.

**Test.** `RootEvidenceTest` and `restore_before_first_upgraded_start.py`.
