# An undo skipped the files of a directory that a colleague renamed meanwhile

**Found by.** A model, by reading why `UndoModelTest` repeated an undo that had skipped a path. Without that repetition, 58 of its seeds did not show it.

**Symptom.** The undo exited with 1 and "the path changed during the undo", although its dry run had listed no skip and nobody had touched those files.

**Cause.** Each step has a path from the start of its phase, and refuses to run if its node has left that.

**Fix.** A step that fails after such a move runs again at the node's present path, with all its checks. A path with several former versions is still skipped, since one may be written.

**Cost.** One more attempt per concurrent rename. Derived from the code.

**Test.** `UndoPredecessorScenarioTest#followsADirectory*`. Its edits and renames fail without the fix; its new files did not.
