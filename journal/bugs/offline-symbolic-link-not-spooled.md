# A symbolic link that was removed offline reached no history

**Found.** By an independent tester (a model), in 2 of 80 random histories.

**Cause.** The spool copied only regular files.

**Fix.** It also keeps links, as links. Their publication already worked for the links that an install displaces.

**Test.** `OfflineHistoryScenarioTest.removedSymbolicLinkIsInTheHistory`.
