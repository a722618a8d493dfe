# An evicted entry lost its local rights in a colleague's rename

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A file with mode 0640 and a directory with 0750 were evicted, renamed by a colleague, and downloaded again with 0644 and 0755. 045537e3 does the same.

**Cause.** `FormerAccess` found the template of a removed entry only by its path.

**Fix.** Each restricted entry also leaves a template for its nodes, and an install looks for those first.

**Cost.** A second empty file per removed restricted file.

**Tests.** `RenamedAccessScenarioTest#entriesThatAreRenamedWhile*`, `evicted_entry_loses_access_after_rename.py`.
