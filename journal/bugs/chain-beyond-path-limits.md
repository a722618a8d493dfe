# An operation could have a chain beyond the path limits

**Cause.** The scanner and `RowMover` check local paths. But two concurrent renames can add up, and a save of a file that could not follow them took its parent's merged
chain. The decoder refuses such a record.

**Fix.** Each captured chain omits its outermost ancestors until it fits. The node keeps its parent.

**Test.** `DirectoryRenameRaceTest#saveBelowMergedRenamesHasAValidPath`. The first guess, a device's own rename beyond the depth limit, was handled already
(`UndoneDeleteScenarioTest#renameThatExceedsThePathDepth*`).
