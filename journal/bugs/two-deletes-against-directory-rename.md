# A deleted file survives two deletes and a directory's rename (A28)

**Found by.** Random histories on real processes.

**Symptom.** One user deletes a directory, a second renames it and a third deletes a file in it, published in that order. The file survives.

**Cause.** The directory's delete enables the rename's guarded KEEPs, and the file's own delete [leaves no record](../undecidable-cases.md#directory-renames-against-deletes) that could disable its KEEP.

**Fix.** Open. [An attempt](../tree-model.md#attempts-at-the-remaining-returns) lost the renamed files against a slow `rm -r`, and would need a new protocol.

**Test.** `three_device_races.py two_deletes_against_directory_rename`, an expected failure.
