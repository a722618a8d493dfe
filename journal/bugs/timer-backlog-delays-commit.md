# A backlog of timers delayed the index's commit until the heap was full

**Found by.** `load/offline_renames_crash_every_start.py`, on 5f4f715c on a loaded machine.

**Symptom.** A daemon ran out of memory during the first rename of a directory with 160,000 files. Its next start worked.

**Cause.** If the files were found under their new names before the rename was, each had a task with a timer. That happened in 3 of 6 runs with 60,000 or 160,000 files.
The event loop runs one timer per task, and the rename moves 128 files per task. So the commit's timer waited behind the others, and the whole rename was one transaction, at about 4.5 kB of heap per file.

**Fix.** After 16,384 writes, `Transactions` queues the commit as an ordinary task.

**Wrong guess.** A value whose size grows with the number of directories. A heap dump showed one commit record of 53 MB, and its copy for the recovery journal.

**Not built.** Deferred tasks could yield to due timers. That changes the order of all bulk work, so other timers still wait for such a rename.

**Cost.** At most one further commit, without a sync, per 16,384 writes. No format changes.

**Test.** `TransactionsTest`.
