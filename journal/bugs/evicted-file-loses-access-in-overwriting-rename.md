# An evicted file loses its local rights in an overwriting rename

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A file with mode 0640 is evicted. A colleague renames it over another, exchanges it, or keeps it as the backup of a save. It is fetched again with 0644. 0b4be7ca does the same.

**Cause.** From reading the code: these renames give the content another node, and `InstallAccess.listSources` looks for the template of a source node only for a directory.

**Fix.** It does so for files too. If the file's own template has other rights, it becomes owner-only, as it would without an eviction.

**Cost.** From the code: one `stat` per source at an install. A node keeps its sources, so a file whose inherited restriction a user has lifted gets it again after its next eviction.

**Tests.** `EvictedAccessScenarioTest`; `evicted_file_loses_access_in_overwriting_rename.py`.
