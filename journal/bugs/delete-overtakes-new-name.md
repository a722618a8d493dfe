# A delete overtook its file's new name

**Found by.** The simulator.

| Seeds | Cause | Fix | Test |
|---|---|---|---|
| 1548 on dd24edb0 | A directory at a moved file's name deletes that file, but was captured before the scans had found the new name. | It waits for the detection barrier, as a delete does. A name with another type is no sign of a saved bundle. | `ReplacedDirectoryScenarioTest#directoryAtTheNameOfAMovedFile*` |
| 6902 on dd24edb0, 29384 on 5c8e9a4a | A save was remembered as a possible new name only if it had a source or was 250 ms old. A new link had neither. | Every save is remembered. | `ReplacedDirectoryScenarioTest#newLinkThatIsRenamed*` |
| 20165 on dd24edb0 | KEEPs on different servers divided an action into units, and the later ones did not wait for its SAVE. | They do. | `CompoundRenameScenarioTest#copyThatIsRenamedOutOfALargeConflict*` |
