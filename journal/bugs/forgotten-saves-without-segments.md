# A rolled-back device published saves whose segments it did not read

**Found by.** Seed 77855, and an independent tester (a model) on real processes.

**Symptom.** A restored home published a collected save again if its device had saved recently (U60). A restored disk image with 110,000 unpublished files brought back files that a colleague had deleted.

**Cause.** Three gaps counted as "never published": a checkpoint whose latest dot the log had just supplied, the paths beyond the first 100,000, and a checkpoint within the retention.

**Fix.** The index records the forgotten dots until the next checkpoint merge. After a checkpoint with such a dot, or beyond the limit, every older file that matches no live version and whose base is dead is withheld, whatever its age.

**Cost.** More files are withheld after such a rollback, and `wait` fails until their user decides. One optional metadata field.

**Tests.** `CollectedQueueScenarioTest.backupWithholdsCollectedSavesAfterARecentSaveOfItsDevice`. `disk_image_repeats_large_import.py` passes, in one run.

**Regression.** That fix also withheld saves that were published within the retention, in 2 of 3 runs of `restored_home_repeats_queue.py`. A restored disk image had always done so.
Asking for the file's age again was rejected: it is a guess, and deleted files return with it.

**Second fix.** Before the merge of such a checkpoint, `ForgottenSegments` reads the device's own segments from the retained log, and they are compared with the queue as if the log had supplied them.
Files are withheld only if a base checkpoint covers a forgotten dot, the search is incomplete, it exceeds 100,000 records, or a restart has interrupted the merge.
That delays the checkpoint of a rolled-back device by one search. `RecoveryPropertyScenarioTest.recoveriesChangeNothing` has both cases.
