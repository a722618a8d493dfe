# An exclusion through a linked root excluded nothing

**Found by.** An independent tester (a model), on real processes.

**Symptom.** `selection add --exclude ~/Projects/Photos` succeeded with a meaningless path. Removing the directory then deleted it
everywhere.

**Cause.** The argument was compared with the resolved root, and any other absolute path lost its leading slash.

**Fix.** `add`, `remove` and `join` resolve the links of an absolute path. One that exists outside the root is refused.

**Cost.** None measured.

**Test.** `regressions/files/selection_path_through_link.py`.
