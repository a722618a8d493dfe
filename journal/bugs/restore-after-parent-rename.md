# A listed version could not be restored after its parent's rename

**Found by.** An independent tester (a model), in a browser.

**Symptom.** The page asked for the version at its `current_path`, and got "has no retained version".

**Cause.** No record has that path, so the query found nothing.

**Fix.** If the path has no such version, it is looked up by its ID, and accepted if the path is its `current_path`.

**Cost.** That lookup, and so a mistyped ID, reads the whole base checkpoint.

**Test.** `RestoreIdentityScenarioTest#restoresAListedVersionAfterTheRenameOfItsParent`.
