# The remainder of a rename undoes a delete under the new name

**Found by.** The promise checker's plan with users and damage, on 0b4be7ca (P4). Its records were traced, and a scenario reproduces it.

**Symptom.** One user deleted a directory. An offline user saved one of its files, and renamed it. When that device returned, the first user got the directory under its new name, and deleted it again. The saved file returned.

**Cause.** The rename has a guarded KEEP per version. That of a queued save names the save's dot, so it follows it, here by about 1 s. The other KEEPs, which the first delete had enabled, already showed the directory.
The second delete could not replace a KEEP that it had not seen. By reading, the same holds without the first delete if a large rename exceeds its 10 s wait for the KEEPs.

**Fix.** Open. These were examined in the code, and none was built:

| Option | Why not |
|---|---|
| The delete also replaces the KEEPs that were merged before its seal | In the test, the KEEP is sealed after the delete. |
| The renamer withdraws a KEEP whose version and directory are dead | The merged state does not tell who deleted the version. If it was the first delete, and the second never saw the file, the file is lost. And a returning device seals before it has merged. |
| All KEEPs wait for the queued saves below the directory | One large upload would hold the rename, and KEEPs on different servers still need several segments. |
| A KEEP is disabled once the rename's own record is dead | [It removed a file that had moved out](../tree-model.md#rules-that-random-histories-broke), and releases would disagree. |

Like A28 and B1, it needs a delete that leaves a record, and so a new protocol. The present outcome loses nothing.

**Test.** `UndoneDeleteScenarioTest#deleteOfAPartlyPublishedRename*`, an expected failure.

**Cost.** None, since the code is unchanged.
