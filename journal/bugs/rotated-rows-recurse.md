# Rotated rows made a device crash at every start

**Cause.** `RowCapture.isDuplicate` read the view at a node's projected path, and that view asked of each of its rows whether it is a duplicate, although the answer was
unused there. If rows are at each other's projected paths, the calls never end. A long chain of renames overflows the stack too. The rows are stored, so each start crashed again.
The long plan met this on 11 of 20 devices, with rows of conflict copies.

**Fix.** `RowTree.ofAllRows` shows every row without that question.

**Test.** `IncrementalProjectionTest#rotatedRowsAreNoDuplicates`. Two scenarios that rotate main files on a paused device did not reproduce it, with or without pending
downloads: the installer had moved the rows before the next capture.
