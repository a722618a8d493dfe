# A wait completed before a withdrawal was durable

**Found by.** Simulator seed 37613 on 2d053e98 (I10).

**Symptom.** Full servers refused a save whose file was then deleted. The device withdrew both, and `flette wait` succeeded. After a power loss it published the save, and then the delete.

**Cause.** Nothing synced the index after the withdrawal.

**Fix.** `UnitScheduler` syncs it, and holds the entries' generation until then.

**Test.** `FullGridScenarioTest#withdrawnSaveStaysWithdrawnAfterAWaitAndAPowerLoss`.
