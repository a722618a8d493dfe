# A renamed file was briefly under neither name

Found by the promise checker. It failed `LocalRunTest` in about 1 of 19 runs. The old name had been saved again within a second,
and readers lacked the renamed version for up to 2 s.

**Cause.** Such a rename is no move. The writer could seal the new save before the new name, a reader could merge two segments in
either order, and it linked only a delete to a creation in the same segment.

**Fix.** The writer seals the new name first. A reader keeps a file while an install of the same content at another path is
pending, or for up to 5 s while a segment that the writer had merged is missing. Neither wait exceeds 30 s, and a cycle, as in an
exchange of two names, does not wait. A save that leaves a backup file now follows that file's commit. The changed timing also
showed that a child could be sealed before the directory that replaced a file, which the same wait prevents.

**Test.** `ReplacedNameScenarioTest`, `DirectoryScenarioTest.typeChangesWithoutConcurrencyFlagNothing` and `LocalRunTest`.
