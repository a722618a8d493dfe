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

**Third fix.** The script failed once more, at a load average of 125: 3 deleted files returned, and 3 edits conflicted. That run's logs were gone, so it is not known which of these gaps it hit.
Reading found the first and the last two, and scenarios with a limit of 8 records found the other.

| Gap | Fix |
|---|---|
| After 10 s the image's changes were published, even if the device's own later records were still in the backlog. | After 10 s the device lists its own commits. If one is unmerged, the changes wait for the reachable logs, without a timeout. |
| A file that the first scan had queued again was withdrawn when its record arrived. Beyond 100,000 paths that record was then dropped, and the next read published the file. | The record of a withdrawn save is always kept. |
| Beyond that limit, a file that equalled a live version was published again, and so survived its concurrent delete. | It adopts the version if this device wrote it. |
| `ForgottenOperations` dropped the records beyond 200,000 paths, and did not examine a save that was captured after a checkpoint's merge. | Such a save or rename is compared with the merged state, and withheld if it may be published. |

Its cost, derived from the code: one listing of the device's own commits in each catch-up of over 10 s, which the queued changes wait for. A rolled-back device waits for its whole backlog.
`ForgottenRecordsScenarioTest` has the tests. None has the capture after a checkpoint's merge.
