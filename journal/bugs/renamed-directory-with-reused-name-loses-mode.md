# A renamed directory lost its local access rights if a name was reused

**Found by.** A regression case under load, and an independent tester (a model), on real processes.

**Symptom.** A colleague renamed `Payroll` and created a new one while a laptop was paused. The renamed directory sometimes had mode
0755 there instead of its local 0750. After `mv Public Old; mv Payroll Public` it always had the rights of `Public`.

**Cause.** A receiver keeps a directory whose path stays in use, and only gives its row the other version. The old path could do that
before the new one had copied its rights, and an existing directory copied none.

**Fix.** A directory that gets an unrelated version takes the rights of that version's old path. One that loses its version before the
new path shows it first copies its rights to an empty private directory. More waits would deadlock on two swapped names.

That fix missed two renames without a pause, as another tester showed: the second was published as a new directory. The renamer now
recognizes by its inode that the directory at a vacated name was renamed too.

**Open.** An immediate swap of two names, or `rm -r B; mv A B`, is no move, because applications save bundles in that way. The rights stay with
the names. The expected failure is `RenamedAccessScenarioTest.directoryThatReplacesADeletedOneKeepsItsOwnRights`.

That is no undecidable case, since the stricter rights would be safe for both histories. But only the renamer sees the inode, so it must either capture a delete and a move, or name the source
directory in a record. Neither was built.

The same review found that a new file took the rights of any equal file that its segment deleted. It now needs the same modification time too.

**Cost.** The private copies, at most 4,096, do not survive a restart. For a moment, the files of a directory that keeps its path are
under its successor's rights.

**Test.** `RenamedAccessScenarioTest`, `LinuxAccessTest.existingDirectoryLosesTheAclsThatItsModelLacks`, `renamed_directories_keep_access.py`
and `replacing_directory_loses_access.py`.
