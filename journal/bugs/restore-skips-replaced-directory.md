# A restore skips the files of a replaced directory

**Found by.** An independent tester (a model), on real processes. 0b4be7ca restores both directories.

**Symptom.** After `rm -r Current; mv Next Current`, `restore --at` exited with 1 and restored no file whose name both directories had. With `--remove-new` it restores all.

**Cause.** By reading: since 53778111 such a file is a move and a delete. A restore leaves a moved file under its present name, and skips the deleted one whose name it has.

**Fix.** `FileLifetimes` treats a move that shares its action with a delete at its target like every other rename over a file. The moved file counts as deleted at
its source, and as the successor of the replaced one. A delete and a later rename are still two actions, and are skipped as before.

**Regressions.** It [overwrote a moved file](restore-overwrites-file-of-replacing-directory.md) and [exposed private ones](restore-exposes-files-of-replaced-directory.md).

**Cost.** A restore keeps each later move of a file, and each delete's action, in memory. Derived from the code.

**Test.** `RestoreIdentityScenarioTest#restoresBothFilesAfterADirectory*`, and `restore_skips_replaced_directory.py`.
