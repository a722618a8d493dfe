# The promise checker rejected a directory's earlier name

**Found by.** The long plan on `f2541bbd`: 673 files that "nobody wrote there", and 38 reports of P3 and P4 that followed from them.

**Cause.** The checker's rule predates the tree model, in which a directory has the name of its live records. Three correct states have an earlier name:

| History | State |
|---|---|
| `mv D F`, then a save of `F/a`. A device merges the save first. | `D/a` has the new content, until the rename arrives. |
| `rm -r D` against `mv D F` | The guarded KEEPs precede the directory's own, so `D/a` returns for a moment and then moves to `F/a`. |
| `mv D F`, then `rm -r F` against a save in `D` | The delete replaces the rename. The survivors are in `D`, and so are files whose delete has not been merged yet. |

A user's edit or delete under such a name was not attributed to the version, which then counted as missing.

**Fix.** The checker accepts the earlier name until the device's sync after the rename. After a delete under a new name, it accepts it while the content is live under any name.

**Tests.** `CheckerTest#accepts*EarlierName*` and `#acceptsAKeptFileAtTheOldName*` pair each history with one that is still rejected.

## Three more documented outcomes

The next run of that plan, on `7450191b` with the change of `111b78cb`, reported these. Each now has a pair of histories in `CheckerTest`.

| Outcome | What the checker lacked |
|---|---|
| A rename keeps a conflict copy that a colleague has deleted. | A rename records only its main file. The scan before it now supplies the copies. |
| A deleted version that only a rename keeps yields to a concurrent edit. | It looked for that edit only under the same directory name. |
| The removal of one version keeps an overwritten copy against a delete, and later edits conflict with it. | Its bounds exempt those flags, but the code did so only for a main file. |
