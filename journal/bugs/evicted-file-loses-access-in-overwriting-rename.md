# An evicted file loses its local rights in an overwriting rename

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A file with mode 0640 is evicted. A colleague renames it over another, exchanges it, or keeps it as the backup of a save. It is fetched again with 0644. 0b4be7ca does the same.

**Cause.** From reading the code: these renames give the content another node, and `InstallAccess.listSources` looks for the template of a source node only for a directory.

**Fix.** Open.

**Test.** `evicted_file_loses_access_in_overwriting_rename.py`.
