# A restore skips the files of a replaced directory

**Found by.** An independent tester (a model), on real processes. 0b4be7ca restores both directories.

**Symptom.** After `rm -r Current; mv Next Current`, `restore --at` exited with 1 and restored no file whose name both directories had. With `--remove-new` it restores all.

**Cause.** By reading: since 53778111 such a file is a move and a delete. A restore leaves a moved file under its present name, and skips the deleted one whose name it has.

**Fix.** `FileLifetimes` treats a move that shares its action with a delete at its target like every other rename over a file. The moved file counts as deleted at
its source, and as the successor of the replaced one. A delete and a later rename are still two actions, and are skipped as before.

**Regressions,** found by an independent tester (a model).
- `restore_overwrites_file_of_replacing_directory.py`: the moved file was overwritten although its former name was skipped. `ReplacedFiles` now writes that path last, and only after the former name (`#keepsAReplacingFile*`).
- `restore_exposes_files_of_replaced_directory.py`: the files of an owner-only directory returned into the open one that had replaced it. They are now owner-only (`#fileOfAReplacedOwnerOnly*`).

**Open.** If the replacement took under 1 s, the deletes do not record the directory's restriction. A restore of a single file in it, or of a mass delete, then still misses it.

**Cost.** A restore keeps each later move of a file, and each delete's action, in memory. Derived from the code.

**Test.** `RestoreIdentityScenarioTest#restoresBothFilesAfterADirectory*`, and `restore_skips_replaced_directory.py`.
