# A claim loses its file when the directory is renamed

An independent tester (a model) found two cases on real processes, with `claim_after_directory_rename.py`.

| Case | Symptom | Cause | Fix |
|---|---|---|---|
| `save` | `mv D F; sed -i s/a/b/ F/a` published a protected file as read-only. | The file had neither its listed path nor its inode. | The entry follows the row that the index moves. |
| `exchange` | After an exchange of two directories, the claim protected the other file. | The exchange creates new nodes, and the claim fell back on its path. | A successor of the same name precedes the path. |

`ClaimScenarioTest` has both.
