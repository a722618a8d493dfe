# A delete during a rebuild was undone, or merged with the next file

The documents named the first: a file that was deleted before its hashing was downloaded again. The promise checker found the second: a name was
vacated and used again 35 s later, and the new file became an edit of the old one, which a colleague had renamed.

**Cause.** An unhashed file has no row to mark. A delete whose content is among the unmatched files waits for the end of the rebuild, and never settled.

**Fix.** The watch event of a removal gives the path the row that `shown-v1` records. A waiting delete settles like an offline one, and keeps waiting in the spool.

**Cost.** The new file at that path waits with the delete.

**Test.** In `UnrecordedChangeScenarioTest`, `deleteBeforeTheHashingReachesItsFileIsPublished` and `newFileAtANameThatWasVacatedDuringTheRebuildIsNoEdit`.
