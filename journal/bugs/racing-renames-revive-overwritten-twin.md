# Racing renames revived an overwritten version of two equal files

**Found by** an independent tester (a model): `concurrent_renames_revive_overwritten_twin.py`.

**Symptom.** Two devices had created the same file. One user edited and renamed it, and another renamed it. The overwritten version returned under the second name.

**Cause.** The file is two nodes. The edit continues one and removes the other, so the editor's rename moves only the first, and the colleague's moves both. If the editor's wins,
the nodes part. A KEEP is superseded only by a SAVE at its own path. A choice in a conflict of two nodes had the same result.

| Option | Result |
|---|---|
| A SAVE supersedes the KEEPs of the nodes that it absorbed, at any path | Changes the tree of existing logs, and needs another dependency in the index. Not built. |
| A rename moves one of two equal nodes, and removes the other | An edit by a device that has only the other node stays at the old name. Not built. |
| An edit continues both nodes | Doubles each later record of the file. Not built. |
| The rename that moves more nodes wins (chosen) | The nodes stay together. |

**Fix.** A file's rename adds `Link.PEER_WEIGHT` to the move count for each other node at its path. The undo subtracts those weights where it counts renames.

**Cost.** In this race the earlier rename can win. No format changes, and every release computes the same tree; a rename by an earlier release still has the bug.

**Test.** The last four rows of `tree-outcomes.txt` with `mv c e |`; `UndoPredecessorScenarioTest#revertsConsecutiveRenames*`.
