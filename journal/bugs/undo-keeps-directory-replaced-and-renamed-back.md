# An undo keeps a replacing directory that was renamed back and forth

**Found by.** An independent tester (a model), with `undo_keeps_directory_replaced_and_renamed_back.py`. 77487081 has it too.

**Symptom.** A device runs `rm -r Current; mv Next Current`, `mv Current Next` and `mv Next Current`. Its undo exits with 0 and leaves `Next` empty.
The deleted `Current/plan.dwg` is not restored, and is listed as "has a version by" the undone device.

**Cause.** `UndoPlanner` omits the move of a file that has only followed its directory, and recognized that by the directory's node and its two paths.
The replacement moves the files from `Next` to a new node at `Current`. That node's later rename from `Next` to `Current` then seemed to explain those moves.

**Fix.** The file's record must also have the move ID of that rename in its chain.

**Cost.** None.

**Test.** `UndoPredecessorScenarioTest#revertsMovesBetweenPaths*`, and the script.
