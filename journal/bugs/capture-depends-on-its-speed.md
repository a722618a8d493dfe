# A slow capture gave another tree than a fast one

**Found by.** `StoppedDevicePropertyScenarioTest`, whose new property freezes a daemon during its user's actions and then slows its workers: 9 of 150 seeds failed, and 9 of the 40 in CI do on 045537e3.
The first row is from one loaded run of `large_move_publishes_deletes.py`, and the last two from a sweep of crashes after a report by an independent tester (a model).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a move of very many files, edits stayed at their old paths. | A new name waited for the deferred scans of old names, but not while the last ones were running. | It waits until they have ended. | `FullQueueScenarioTest#newNameWaits*` |
| After `mv a b` and a new `a`, that file followed a colleague's rename of `a`. | Only the first scan let a replaced file wait for its new name. | So does any replacement that is found over 1 s late. | Seed 2055 |
| The same in a renamed directory. | A scan that met a running read of the old name recorded no rename source. | It records one, and proposes the rename. | Seed 1084 |
| A file that left a renamed directory became a new one, without its conflict. | Its rename was rejected, and its read overtook the scan that proposes the next. | It waits for that scan and the directory's rename. | Seeds 3025 and 3102 |
| A deleted directory returned, empty. | Its delete was installed first. The capture of an earlier removal in it then saved it again. | That install waits for a `DetectionBarrier` and those removals. | Seeds 2082 and 2098 |
| The edit of a conflict copy in a renamed directory deleted the main file's version. | The moved row kept the removal mark of its old path. | A row whose file has moved loses it. | Seed 1115 |
| An exchange with pauses of 0.1 to 0.3 s gave a false conflict. | After the second rename, reads of the old name overtook the scan that finds the third. | They wait for it. | `ReplacedDirectoryScenarioTest#concurrentChangesFollow*` |
| So did a crash after its first rename was captured. | The former path of a directory was only in memory. | The stored origins supply it. | The same |

**Rejected.** Letting every deferred scan hold the barrier during a read also fixed seed 1084, but a steady writer could then starve the barrier.

The first row's cause is reproduced in a scenario; that it was the script's is an inference.

**Open.** Of 150 later seeds of both properties, one fails (5094). A directory moves into the successor of another, which is captured as re-created before the rename of its predecessor is found. No fix was tried.
On 6e7bff11, seeds 5085 to 5104 of both properties pass. So did 36 directed scenarios with 6 orders of names, stopped and slow, just before.
Seed 2069 showed an install that began below a renamed directory before the frozen daemon had read the rename's event. It passes now, without a fix for that.

Of seeds 5080 to 5229 and 5300 to 5449, five fail the slow device's property, on 5f4f715c and with the later fixes of recreated directories. None loses a version. They were not traced, and no fix was tried.

| Seeds | Symptom | Expected failure |
|---|---|---|
| 5210, 5300, 5435 | The user renames a directory and uses its name again. A file that a colleague has moved into it ends in the new directory. | `#arrivingMoveFollows*` |
| 5361 | Both users move a file in conflict, and the user renames its new directory. It has both names. | The same |
| 5170 | Opposite nested renames with a reused name give another tree than on a paused device. | `#nestedRenamesWithAReusedName*` |

**Cost.** A deleted directory, but not its files, stays until a running scan has ended. A late replacement waits for that too.
