# The delete of a directory waited for itself

**Found by.** The simulator (seeds 2899 and 5872 of 3e75902).

**Symptom.** A new directory was replaced by a file while its commit was delayed, and the file was deleted. The path stayed queued until a restart.

**Cause.** A regression from [pairing recovered deletes by content](recovered-delete-precedes-new-name.md). The directory's unpublished row counted as a new
file, and every removed directory as a recovered delete with that content, because all have the hash of an empty file.

**Fix.** A directory is neither half of such a pair, and no path is its own new name.

**Cost.** None.

**Test.** `StuckQueueScenarioTest.deleteOfADirectoryThatAFileReplacedBeforeItsCommitIsPublished`.
