# Open: a lost index undoes a resolution by renaming the copy over the main file

Found by an independent tester (a model). The conflict returned. No bytes are lost.

**Cause.** By the code, nothing records the removal of the overwritten main version, so the rebuild installs it again.

**Fix.** None was attempted, for lack of time.

**Test.** `lost_index_drops_copy_moved_over_main.py`, an expected failure.
