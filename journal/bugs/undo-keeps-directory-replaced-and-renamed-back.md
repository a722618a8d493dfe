# An undo keeps a replacing directory that was renamed back and forth

**Found by.** An independent tester (a model), with `undo_keeps_directory_replaced_and_renamed_back.py`. 77487081 has it too.

**Symptom.** A device runs `rm -r Current; mv Next Current`, `mv Current Next` and `mv Next Current`. Its undo exits with 0 and leaves `Next` empty.
The deleted `Current/plan.dwg` is not restored, and is listed as "has a version by" the undone device.

**Cause.** Not traced. It needs the directory to return to its first name in between.

**Fix.** Open.

**Cost.** None, since the code is unchanged.

**Test.** `undo_keeps_directory_replaced_and_renamed_back.py`, an expected failure.
