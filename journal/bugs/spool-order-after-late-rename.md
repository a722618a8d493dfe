# An older save was published after a newer one

**Found by.** The simulator: seed 300038 of commit `ccf098b`.

**Symptom.** A directory was renamed under invalid ignore rules, and a file was saved before and after that. The history had both saves twice, in alternation.

**Cause.** The rename was found late, so the new path had saves in the spool already. The old path's saves were appended to those. Its delayed copy
replaced that of the new path, which dropped a save, and joined the queue last. An earlier attempt sorted the queue, and so missed the delayed copy.

**Fix.** The old path's saves, including the delayed copy, precede the new path's. Those get new sequence numbers, so that the order survives a restart.

**Test.** `SlowLinkSaveScenarioTest.savesAroundALateDetectedRenameKeepTheirOrder`. An independent tester (a model) saw the same history after an upgrade
from 0.1.0: `upgrade_publishes_queued_saves_twice.py`.
