# An evicted entry loses its local access restrictions in a rename

**Found by.** An independent tester (a model), with `evicted_entry_loses_access_after_rename.py`. 045537e3 has it too.

**Symptom.** A file with mode 0640 in a directory with 0750 is evicted, and a colleague renames either. The next download has 0644, and a renamed directory 0755.
The same happens to the file if its own user renames the directory in the mount. Without the eviction, or without the rename, both modes stay.

**Cause.** `FormerAccess` stores a file's template only under its path, which no rename updates. A directory's template under its node serves only a node that was made from it.

**Fix.** [The fix's record](evicted-entry-loses-local-rights.md) has the rule, its cost and the tests.
