# A rename in an archived or unshared folder was published as a copy

**Found by.** An independent tester (a model), as a lead; reproduced in a scenario.

**Symptom.** A user renames a file or directory while the folder is archived, retired or unshared. Once the access returns, every device has both names.

**Cause.** Rename detection was off during any lapse of write access. That suits a read-only device, which downloads the old name again at once. A device without any access downloads nothing, and its user sees a rename.

**Fix.** It is off only if the lapse has included read-only access. The rename is then queued like one that an offline device makes before it learns of the lapse. Deletes are still not published, so a renamed and deleted file returns.

**Cost.** From the code: none. A read-only device's rename still becomes a copy, which the manual now says.

**Test.** `AccessLapseScenarioTest#renameWithoutAnyAccess*`.
