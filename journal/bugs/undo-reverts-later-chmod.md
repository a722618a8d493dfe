# The undo of an edit reverted a later chmod

**Found by.** A scripted history on real processes, on edcc76df.

**Symptom.** A device edited a file, and a colleague then ran `chmod 555`. After the undo the mode was 644.

**Cause.** The restored version took its permissions from the device's last record. Only the owner-only flag was also read from the present file.

**Fix.** It takes them from the node's present link.

**Test.** `DeviceUndoScenarioTest#keepsPermissionsThatAColleagueSetAfterTheEdit`.
