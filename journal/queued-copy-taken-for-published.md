# A queued copy was taken for its published source

**Found by.** A model, and reproduced in a simulator scenario.

**Symptom.** A file is saved and copied with `cp -p` at once, and the queued copy is overwritten. If only the source is published before the index is lost, the copy's history lacks its first version. The source's history has those bytes. A copy that is made 5 s later survives.

**Cause.** Read from the code, not confirmed by a fix. `SpoolVerifier` identifies a save by its hash and modification time, without its path or file.

**Fix.** Open. None was attempted.

**Test.** `LostQueueScenarioTest.immediateCopyOfAPublishedSaveSurvivesALostIndex`, an expected failure.
