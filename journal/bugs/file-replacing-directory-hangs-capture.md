# A file that replaced a directory deadlocked the capture

**Found by.** An independent tester (a model), on real processes, with one writer and no fault.

**Symptom.** After `mv report old; mv Drafts/report report; rm -r Drafts; mv old Drafts` within 1 s, none of these changes was published, nor any later save of `report`. A restart did not help.

**Cause.** Three waits formed a cycle. `report` waited for the new name of its former file, `Drafts`. That waited for the deletes below it, and the delete of `Drafts/report` for its own new name.
The check for cycles followed only waits that name a path, and the wait for a directory's children names none.

**Fix.** `ChangeOrder.awaitsCapture` follows that wait to each child. The save then goes first, as in an exchange of two files.

**Cost.** As in that exchange, other devices can lack the former `report` until `Drafts` arrives.

**Test.** `RenameCycleScenarioTest`, of which 7 cases fail without the fix; `file_replacing_directory_hangs_capture.py`.
