# The rename of a directory whose inode the index lacks

**Found by.** Seeds 5176 and 7109 on 676cb364. Both fail on 1b211a4c's capture code, and pass with only this change.

| Seed | History | Fix |
|---|---|---|
| 5176 | A power loss undoes the record of `D`'s inode. `mv D F` and a new `D/m` precede the next start. The files moved one by one, so a colleague's new file stayed in `D`. | Moved files also reveal the rename of a directory that the first scan finds without a recorded inode, as on Windows. |
| 7109 | Without inodes: `mv d/e r1; mv d r2`, and both are empty. `d` was paired with `r1`. | An empty directory must have the recorded generation of its source. |

**No scenario test.** Eight power losses just after a sync passed without the fix, and so did a reduction of 7109. Deleting the inode rows from the
store left `D/n` in `D` with and without it. That start had no local rows, so it was probably a rebuild, which is another history; it was not traced.

**Reverted.** The change, 2dbef088, broke case 3 of `ReplacedDirectoryScenarioTest#renameWithAReusedName*`.
