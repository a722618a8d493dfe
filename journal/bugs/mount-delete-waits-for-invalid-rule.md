# In the mount, the delete of a renamed file fails while the ignore file is invalid

**Found by.** An independent tester (a model), with `mount_delete_waits_for_invalid_rule.py`. A regression of b157e4a8: on 77487081 the same commands take 0.1 s.

**Symptom.** While `.fletteignore` is invalid, the delete or overwrite of an unread file that was renamed blocks for 60 s and fails with EIO. It changes nothing.

**Cause.** From reading the code: `UnseenVersions.awaitsCapture` waits for a row at the new name, which an invalid ignore file postpones.

**Fix.** It fails at once, and `flette mount` prints the cause.

**Open.** It still fails. Without a row no mark can be stored, so a save after that delete would replace the unread version.

**Cost.** From the code: the wait also checks whether the rules are invalid. Not measured.

**Tests.** `EvictedSaveScenarioTest#markFailsAtOnce*`; the script is the expected failure.
