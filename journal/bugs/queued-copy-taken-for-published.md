# A queued copy was taken for its published source

**Found by.** A model, and reproduced in a simulator scenario.

**Symptom.** A file is saved and copied with `cp -p` at once, and the queued copy is overwritten. If only the source was published before the index was lost, the copy's history lacked its first version.

**Cause.** `SpoolVerifier` identified a save by its hash and modification time, without its path or file.

**Fix.** The version must also belong to a file that has had the save's path. The path alone would miss a save that followed a rename. The time
that is compared is now that of the save, which a colleague's `chmod` does not advance; no test failed for that before.

**Cost.** A restored image whose new file was renamed before its publication publishes its overwritten saves at the old name too, as it did the file.

**Test.** `LostQueueScenarioTest.immediateCopyOfAPublishedSaveSurvivesALostIndex`.
