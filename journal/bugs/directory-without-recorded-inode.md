# The rename of a directory whose inode the index lacks

**Found by.** Seeds 5176 and 7109 on 676cb364.

| Seed | History | Fix |
|---|---|---|
| 5176 | Only a scan records the inode of an installed directory `D`, and a power loss comes first. `mv D F` and a new `D/m` precede the next start. The files moved one by one, so a colleague's new file stayed in `D`. | Moved entries reveal the rename of any directory without a recorded inode, as they did on Windows. The birth times tell it from `mkdir F; mv D/* F`. |
| 7109 | Without inodes: `mv d/e r1; mv d r2`, and both are empty. `d` was paired with `r1`. | An empty directory must have the recorded generation of its source. |

**Tests.** `ReplacedDirectoryScenarioTest#renameWithAReusedNameIsFoundWithoutARecordedInode` and `#birthTimePairs*` fail without the fix.
A crash just after an install lost the inode in only 2 of 36 timings, so the first test makes the scans fail until the crash.

**What failed.** 2dbef088 compared the generation of every source directory. If its name is used again, the recorded generation is already the successor's,
so a directory that had only subdirectories was not recognized. Limiting the first fix to the first scan failed too: the new name is listed after it.

**Seed 31539 on 2d053e98** had an empty directory, which no moved entry reveals. The inode of a staged directory is now recorded with the intent of its install, at the cost of one `stat`,
and its new name waits until that install is recorded. `RenameIdentityScenarioTest#emptyDirectoryThatIsRenamed*` fails without both. An implied directory is not staged, and still relies on its entries.

**Seed 51753 on d4de4b3c**, without inodes: a deleted `r/e` and an older, unrelated `d/e` made `d` the rename of `r`. A vanished subdirectory must now have its recorded
generation: `ReplacedDirectoryScenarioTest#olderDirectoryWithTheName*`.
