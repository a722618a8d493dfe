# The delete of a renamed directory omitted a file that was open at its old path

**Found by.** Simulator seed 53471 on 93aa9c45 (P2).

**Symptom.** A colleague renamed `Draft` to `Final` while `Draft/plan` was open here, so this disk had both paths. After `rm -r Final`, every device had `Draft/plan`.

**Cause.** The directory's delete is captured with its first child. It must leave the guarded KEEPs of the other children, but looked for them in a view that omits removed rows. Without its KEEP the file was projected at the old path, and its row in `Final` counted as a duplicate, whose removal is no delete.

**Fix.** `RowTree.hasRowBelow` reads the row itself.

**Test.** `DirectoryScenarioTest#deleteOfARenamedDirectoryIncludesAFileThatIsOpenAtItsOldPath`.
