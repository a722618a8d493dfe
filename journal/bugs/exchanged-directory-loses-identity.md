# An exchanged or nested directory left its absent entries behind

**Found by.** Independent testers (models), on real processes. O2 had the same cause.

**Symptom.** After `mv A T; mv B A; mv T B`, or `mv A T; mkdir A; mv T A/2026`, excluded and unfetched entries stayed at the old path or
conflicted with unrelated ones, and a colleague's new files stayed there too.

**Cause.** The third name is gone before the first rename settles, and no single rename connects the remaining paths. So the change was captured
entry by entry from the disk, which lacks those entries.

**Fix.** If a directory's inode is found below its own path, or two indexed directories have each other's inodes, the rows are first renamed to
`flette-rename-*`, a name that this disk never has. The ordinary detection then finds the remaining renames.

**Failed attempt.** The first fix trusted the inode alone, but a path also keeps its former one. After `mv A /outside; cp -r /outside A; mv /outside A/old`, the
copy's files were removed everywhere. A reviewer (a model) found it: `nested_original_removes_copy.py` and `quick_directory_renames_misplace_file.py`. Now none of
the first 256 rows may have its file in place, and a nested directory must have one of those files. Without any local file, as with files on demand, its path must have got the new directory at most 1 s before the nesting.

**Considered.** Moving the rows directly would publish no third name, but a row move cannot end inside its own source or on occupied paths.

**Remains.** A rename over a directory, a cycle of three, and file systems without inodes or exact birth times are still captured entry by entry.

**Cost.** One more rename of the directory, whose name colleagues may see for a second and the history lists. One blocking `stat` when a directory is found at another indexed path. Not measured.

**Tests.** `DirectoryIdentityScenarioTest.exchangedOrNestedDirectory*` and `#*WithoutALocalFile*`, the former expected failure
`OnDemandScenarioTest.exchangeOfAbsentFilesWithOneNameFlagsNoConflict`, `excluded_directory_misses_rename.py` and `absent_files_miss_directory_rename.py nested`.
