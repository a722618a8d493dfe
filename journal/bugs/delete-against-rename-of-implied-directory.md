# A delete loses against the rename of an implied directory (B1)

**Found by.** The promise checker.

**Symptom.** A directory has survived a delete because of a concurrent new file. A user deletes a file in it, while a colleague renames it. The file returns.

**Cause.** An implied directory [has no live record](../undecidable-cases.md#directory-renames-against-deletes) that its delete would replace, so its rename keeps each file.

**Fix.** Open. [Two attempts](../tree-model.md#attempts-at-the-remaining-returns) passed the test, but lost files against a concurrent `rm -r`.

**Test.** `UndoneDeleteScenarioTest#deleteFollowsTheRename*`, an expected failure.
