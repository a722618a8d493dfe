# A restore writes the files of an owner-only directory into an open one

**Found by.** An independent tester (a model), with `restore_exposes_files_of_replaced_directory.py`. 77487081 has it too, for the files whose names are vacant.

**Symptom.** `Current` is owner-only. After `rm -r Current; mv Next Current`, `restore --at` exits with 0, and the former files have mode 0644 in a directory with 0755 on every device.

**Cause.** The directory that has the name now is not restricted, although the restored one was. If the replacement takes under 1 s, the capture also publishes the new
directory's mode as a `chmod` of the old one, before the deletes.

**Fix.** The files of an owner-only directory that is deleted or elsewhere return as owner-only if an open directory has its path. `FormerAncestors` examines the directories that were above
the restored path. A deleted one counts if it was owner-only at any time since the restored one, or for a mass delete since 5 s before it.

**First repair.** It read the restriction from the restored directory's version and from the chains of the deletes. That missed a restore of a path below the directory,
by time, version or milestone, and the undo of a mass delete.

**Wrong guess.** The first record with the lifted flag was taken for the `chmod`. A search also returns unrelated records of the same segments, so a delete dated the lift too late.

**Cost.** Those files stay owner-only until a user opens them, also if a user had opened the directory between the restored time and its delete.
A restore below a deleted directory reads that directory's history once more. Derived from the code.

**Tests.** The script, `RestoreIdentityScenarioTest#fileOfAReplacedOwnerOnly*` and `#singleFileOfAQuickly*`, and `RestoredAncestorScenarioTest#restoreInto*` and `#undoOfAMassDelete*`.
