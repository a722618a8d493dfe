# Full servers stayed `recovering` after a restart

Found by an independent tester (a model).

**How it showed.** With 10 of 20 in that state, sync waits and collection stopped.

**Cause.** Recovery copies every new commit, and a commit needed 224 MiB of the reserve.

**Fix.** Commits from peers may use the reserve down to 160 MiB. A server that cannot store them even so tells its peers, and is missing after `repair_after`.

**Cost.** Up to 64 MiB less of the reserve for deletes and checkpoints.

**Test.** `FailingServerTest.fullServerRecoversAfterCommitsThatItMissed`.
