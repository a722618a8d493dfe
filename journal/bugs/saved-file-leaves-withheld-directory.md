# A saved or hard-linked file leaves its withheld directory

Found by: an independent tester (a model).

**Symptom.** A file that is moved out of a withheld directory is published if an application has just saved it by a rename, or if it has a hard link.

**Cause.** `WithheldTrees` records inodes only by a periodic walk, and omits files with several links.

**Fix.** Open.

**Tests.** `regressions/files/saved_file_leaves_withheld_directory.py`
