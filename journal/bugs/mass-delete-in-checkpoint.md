# A laptop that returned through a checkpoint had no mass-delete notice

**Found by.** An independent tester (a model), in a browser.

**Symptom.** 300 files vanished without one.

**Cause.** The segments that a checkpoint covers were read only for a search or an existing notice.

**Fix.** They are read after each checkpoint merge, except on a device that knows nothing else.

**Cost.** Such a laptop reads the skipped log in the background.

**Test.** `StatusAccuracyScenarioTest#showsAMassDeleteThatArrivesInACheckpoint`.
