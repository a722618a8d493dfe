# The delete of a formerly ignored file was dropped

Found by the simulator (seed 22367). A file was saved and deleted offline, just after its path was synced again. The save was published, and the delete was not.

**Cause.** Spooling a save left the row's mark that the file was last present out of scope, where an absence is no delete.

**Fix.** It clears the mark.

**Test.** `UnrecordedChangeScenarioTest.deleteAfterAnOfflineSaveOfAFormerlyIgnoredFileIsPublished`.
