# Starting over emptied the folder on every device

**Found by.** An independent tester (a model), on real processes.

**Symptom.** With the daemon stopped, `rm -r state Projects/*` deleted all 300 files everywhere.

**Cause.** The hidden `.flette` survives the pattern. Its journal was replayed, and the first scan took each absent file for a delete.

**Fix.** After a replay, `EmptiedRootCheck` looks for each recorded entry by path and identity. If over half of the top-level entries are gone, or over half of the files and over 100, the rows are marked like unselected ones, whose absence is no delete. A flag in the metadata repeats the check after a crash. `flette status` reports the download for a day.

**Failed attempts and wrong guesses.** A rebuild instead of the replay was rejected without a prototype: it loses the queued renames and deletes.
Skipping the check for a damaged index was undone: `rm state/*.db` looks like damage, and damage is a reason to start over, so 150 files were deleted everywhere.
The first fix compared only the number of entries, so one new or remaining entry in a small folder still deleted the others everywhere.
It also skipped a path with an interrupted install that did exist, so the delete of the only other entry returned (seed 5100143 on 77487081).

**Cost.** After a lost index only: one pass over the index, and a listing of the tree with 16 bytes per file; not measured. A user who really deletes most of a folder while its index is missing must delete it again. Seeds 2730538, 2733252 and 2733985 of 9c1c8a67 delete all 3 entries then, and report their return; the evidence equals that of starting over, as `deleteOfEveryEntryEqualsAReset*` shows. The simulator's oracle still expects such deletes to be published. One optional metadata field.

**Tests.** `EmptiedRootScenarioTest`; `start_over_empties_folder.py`.
