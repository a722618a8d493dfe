# An offline change hid colleagues' versions from `restore --at`

**Found by.** Two independent testers (models), on real processes.

**Symptom.** A laptop edits or deletes a file offline. The office saves it before and after the time T. A restore to T lacked the office's
version, and `--remove-new` deleted the file.

**Cause.** An offline record has the time of its save, but the context of its publication. That covers every version that was dead by then.

**Fix.** A record before T replaces no version that a record after T in its context replaces (`PathRecords`).

**Cost.** A restore reads the log once more, and twice more if there is such a record. A record does not name its base, so a version that both the
offline change and a later save replaced counts as live until the later one. The office showed it then.

**Test.** `BackdatedChangeScenarioTest.offlineChangeHidesNoVersionThatItHadNotSeen`; `offline_change_hides_restored_version.py` and
`restore_omits_version_concurrent_with_offline_change.py`.
