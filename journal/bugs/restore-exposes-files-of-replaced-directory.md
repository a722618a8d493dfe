# A restore writes the files of an owner-only directory into an open one

**Found by.** An independent tester (a model), with `restore_exposes_files_of_replaced_directory.py`. 77487081 has it too, for the files whose names are vacant.

**Symptom.** `Current` is owner-only. After `rm -r Current; mv Next Current`, `restore --at` exits with 0, and the former files have mode 0644 in a directory with 0755 on every device.

**Cause.** Not traced. The directory that has the name now is not restricted, although the restored one was.

**Fix.** The files of a deleted owner-only directory return as owner-only if an open directory has its path (`RestoreIdentityScenarioTest#fileOfAReplacedOwnerOnly*`).

**Open.** If the replacement took under 1 s, the deletes do not record the directory's restriction. A restore of a single file in it, or of a mass delete, then still misses it (`#singleFileOfAQuickly*`).

**Cost.** Those files stay owner-only until a user opens them. Derived from the code.

**Tests.** The script, and those two scenarios, of which the second is an expected failure.
