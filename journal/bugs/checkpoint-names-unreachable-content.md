# A checkpoint replaced a readable version by one that no reachable server had

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A laptop that excludes a directory left a cut-off site. Every other sync wait then hung, and a new device got no
version of the file.

**Cause.** The laptop could not upload the excluded version again, and wrote its checkpoint all the same.

**Fix.** The index is checked again after the uploads. While it has an unreadable version, this device writes no checkpoint, and
retries with the regular delays.

**Cost.** A second verification after lost commits. The deletes and renames that such a device has from the site stay on it until
the site returns or the version is replaced. If it is the folder's only writer, nothing is collected meanwhile.

**Test.** `RemovedServerScenarioTest.checkpointReplacesNoVersionByOneThatNobodyCanRead`,
`regressions/load/checkpoint_names_unreachable_content.py`.
