# Damage to an interrupted upload blocked every drain

Found by an independent tester (a model).

**How it showed.** A server stayed `repairing` and logged 4 warnings a second, and no drain ended.

**Cause.** Every damaged extent was counted and retried, although 2 shares cannot be rebuilt.

**Fix.** Only referenced extents are. `drained` no longer depends on the repairs of other servers.

**Cost.** None.

**Test.** `FailingServerTest.damagedSharesOfAnInterruptedUploadNeedNoRepair`.
