# The pin of a claimed file is lost after renames that extend its stem

**Found by.** An independent tester (a model), with `pin_of_claimed_file_lost_after_renames.py`. In two runs, 4 and 8 of 40 pins were lost, and none without the claims.
045537e3 fails the script too.

**Symptom.** A colleague claims a pinned file, and renames it to `final.dwg`, `final.v2.dwg` and `final.v2.ok.dwg`. The pin stays at `final.dwg`, so the file can be evicted.
Other files keep a second pin at a former name.

**Cause.** Not traced. Each of the last two renames makes a new node, and `PinnedPaths` follows only one generation. It probably misses the `refreshPin` in between, which
only a change of the local row triggers. The claim's protection changes the timing of that install.

**Fix.** A path without nodes leaves its pin alone (98d52276). [The fix's record](pin-lost-in-rename.md) has the traced cause, the cost and the tests.
