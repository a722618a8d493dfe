# A file that a directory had replaced without write access was deleted after that directory had left

**Found by.** An independent tester (a model), on real processes.

**Symptom.** On a read-only device, `rm Notes; mkdir Notes` and a new file in it, and later `mv Notes Mine` or `rm -r Notes`. The file never returned, and the next grant of write access deleted it on every device.

**Cause.** The REMOVE of the replaced file stays queued. `Withdrawals.withdrawVacatedOverwrites` does not withdraw it if the directory had a child; which of its conditions fails is not known.

**Fix.** Whenever a directory leaves its path without write access, the queued deletes whose paths are vacant are withdrawn, whichever action queued them.

**Cost.** One pass over the queued deletes per batch of such directories; not measured.

**Tests.** `ReadOnlyOverwriteScenarioTest.directoryWithAFileDeletesNothingOnceItIsGone`; `read_only_renamed_directory_deletes_file.py`.
