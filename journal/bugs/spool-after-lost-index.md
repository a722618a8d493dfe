# A lost index stranded the spool, and a damaged one published it without a base

**Found by.** Code review by a model. The damaged index was found by the test below.

**Symptom.** After a lost index, overwritten offline saves stayed in `.flette/orphans-*`, as did a displaced save whose path was
deleted. After a damaged index or the `discard` of a signed commit, every queued save conflicted with its own predecessor.

**Cause.** Only the index had the spool's paths and order. Salvaged rows were published before the rebuild had matched their file.

**Fix.** `SpoolLog` copies the rows to `.flette/spool-v1`, and a new index adopts them. Adopted and salvaged rows wait for the
search of the history, after which `SpoolVerifier` drops the published ones, and the file's match gives the rest their base. A
displaced save's path is also searched in the history.

**Rejected.** Queueing the saves after the rebuild: by then an install may have replaced a file that its user had reverted.

**Cost.** One synced append per change of the spool. Installs at a path with adopted saves wait for the end of the rebuild. Saves
that predate the history and have neither a live base nor a changed file go to `discarded/`. The spool of a restored backup, and a
displaced save whose path has left the history, are still only reported.

**Test.** `LostQueueScenarioTest` compares each queue's outcome with and without its index. Also
`UnrecordedChangeScenarioTest.overwrittenOfflineSave*`, `publishedSavesInARestoredSpool*`, `recoveredSavesSurvive*` and
`LostIndexScenarioTest.displacedSaveOfADeletedPathIsPublished`.
