# A rolled-back device published saves whose segments it did not read

**Found by.** Seed 77855, and an independent tester (a model) on real processes.

**Symptom.** A restored home published a collected save again if its device had saved recently (U60). A restored disk image with 110,000 unpublished files brought back files that a colleague had deleted.

**Cause.** Three gaps counted as "never published": a checkpoint whose latest dot the log had just supplied, the paths beyond the first 100,000, and a checkpoint within the retention.

**Fix.** The index records the forgotten dots until the next checkpoint merge. After a checkpoint with such a dot, or beyond the limit, every older file that matches no live version and whose base is dead is withheld, whatever its age.

**Cost.** More files are withheld after such a rollback, and `wait` fails until their user decides. One optional metadata field.

**Tests.** `CollectedQueueScenarioTest.backupWithholdsCollectedSavesAfterARecentSaveOfItsDevice`. `disk_image_repeats_large_import.py` passes, in one run.

**Open.** The fix has caused a milder bug. `restored_home_repeats_queue.py` failed in 2 of 3 runs, and passes on 045537e3: two queued saves that were published within the retention are withheld,
so `wait` fails until their user discards them. By reading, `ForgottenSaves.mayBeCollected` no longer asks for the file's age. The fix stays, since deleted files returned without it. The script stays in the group `long`, where it fails now and then.
