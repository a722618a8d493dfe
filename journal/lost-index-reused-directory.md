# Open: after a lost index, a new file in a reused directory name follows the old directory

Found by an independent tester (a model). After an offline `mv Current Archive`, a new `Current/plan.dwg` became a conflict in
`Archive`. No bytes are lost.

**Cause.** Not established. The rebuild probably matches the new directory to the old one by its path.

**Fix.** None was attempted, for lack of time.

**Test.** `lost_index_moves_file_of_reused_directory.py`, an expected failure.
