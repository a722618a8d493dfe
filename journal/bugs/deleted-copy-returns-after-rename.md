# A deleted conflict copy returned after a rename

**Found by:** the simulator (seeds 2180, 6590, 14596, 33750 and 36688).

**Symptom:** A user deleted a conflict copy while a colleague renamed the file. The deleted version was back at the new name.

**Cause:** A rename protects all versions that its device showed, and a copy's delete looked like the delete of the file.

**Fix:** If the main file stays, the copy's delete is sealed despite a merged rename, and names the save that was kept. The search
of the history takes it for a resolution, so nobody publishes the version again.

**Rejected:** Protecting only the main version loses the other one when the whole file is deleted.

**Cost:** A field in such a delete. A user who also deletes the main file has deleted the file, and the whole conflict survives at
its new name. So does a version whose delete the history no longer has.

**Test:** `MissingRenameScenarioTest.copyThatIsDeletedBeforeASaveStaysDeletedAfterARename` and
`copyOfAConcurrentCreationStaysDeletedAfterARename`.
