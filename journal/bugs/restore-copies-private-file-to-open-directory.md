# A restore copies a version out of an owner-only directory

**Found by** an independent tester (a model): `restore_copies_private_file_to_open_directory.py`. 0b4be7ca passes.

**Symptom.** Two files had exchanged names, and the one in a directory of mode 700 was edited. `restore --remove-new` published that edit as `Shared/restore-*`, with mode 644. The copy stays if the former path is skipped.

**Cause.** `WorkingCopyDestination.replaceFile` writes the present version to the directory of the former path, and restricts it only if that directory is absent.

**Fix.** The copy is owner-only if its file's directory was (b0091e36). [The rule's record](interrupted-restore-loses-moved-file.md) has the cost and the test.
