# A sync wait missed a save after a forced removal

Found by an independent tester (a model).

**How it showed.** With 12 servers and one holder removed, 2 cut-off servers completed a barrier without an acknowledged save.

**Cause.** The quorum N-9 shrank at once, while the commit had only 9 holders.

**Fix.** A server answers a barrier with the grid size to use. That includes removed servers while it has not read enough logs since their removal.
The first attempt missed peers whose log had been empty, because those needed no rescan. It also counted drained servers while one other
was missing, which stopped sync waits (found by an independent tester, a model). A removed server whose own log was read during its drain does not count.

**Cost.** For that time a barrier needs as many answers as before the removal.

**Test.** `ServerFaultScenarioTest.syncWaitAfterAForcedRemovalIncludesTheSavesOfTheRemovedServer`.
