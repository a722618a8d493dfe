# Checkpoint 65 was refused while a server was down

**Found by.** Known from the design of retention, and shown on real processes by an independent tester (a model).

**Symptom.** With a retention of 1 s and one server down but not yet missing, the servers refused a folder's checkpoints after the
64th, until that server returned. Saves continued.

**Cause.** A new base and thinning both need every available server, so nothing was dropped meanwhile.

**Fix.** Each server keeps its 48 oldest and 8 newest checkpoints, and drops a superseded one in between. With 48 it copies no
superseded one, so none circulates. The log is untouched, and the oldest are the same everywhere, so a base can still be agreed.

**Cost.** What died between the 48th and the newest checkpoints is collected later.

**Test.** `RetentionTest.checkpointsContinueWhileAServerIsDown`, `regressions/load/checkpoint_limit.py`.
