# A file that was replaced and removed without write access was deleted everywhere

**Found by.** An independent tester (a model), on real processes.

**Symptom.** On a read-only device, `mv draft.txt plan.txt` and later `rm plan.txt`. The file never returned, and the next grant of write access deleted it on every device.

**Cause.** The rename queued a REMOVE of the overwritten node. That stayed queued when its successor left the path.

**Fix.** Without write access, the REMOVE of an overwritten file stays queued only while its path is occupied. `Withdrawals` checks that when the successor is removed or renamed, through any number of overwrites, and when access is lost.

**Failed attempts and wrong guesses.** The first attempt extended `withdrawFile`, as the report suggested. It is not called here: the successor is known only to this device, so its delete is captured.

**Cost.** None known.

**Tests.** `ReadOnlyOverwriteScenarioTest`; `read_only_overwrite_deletes_file.py`.
