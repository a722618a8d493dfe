# A cancelled retirement undid a queued delete

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A paused laptop deleted a file. The folder was retired, the laptop learned of that, and the retirement was cancelled.
The file returned.

**Cause.** Any delete that was unpublished during a loss of write access counted as made during it.

**Fix.** A settled delete stays queued if it preceded the retirement that began the lapse.

**Attempts.** The first fix kept every settled delete. Another tester showed that it then published a delete that was made offline
after a downgrade to read-only, and that a queued directory delete blocked downloads.

**Cost.** A downgrade to read-only still undoes queued deletes, since a grant has no time to compare with.

**Test.** `AccessLapseScenarioTest`, `retirement_undoes_queued_delete.py`, `read_only_delete_is_published.py`,
`queued_delete_blocks_downloads.py`.
