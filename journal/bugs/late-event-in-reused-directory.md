# A new file with a late event missed its directory's rename

**Found by.** Seed 30001 on 2d053e98.

**Cause.** A colleague ran `mv D F` and created another `D`. The removal of the old `D` failed on a file that no event had reported yet. 9 ms later the new `D` took over
the directory, and only then was the file found.

**Fix.** The first such failure starts a listing of the directory, for which the takeover already waits.

**Test.** `RenameIdentityScenarioTest#fileWithALateEventFollowsTheRenameOfAReusedName`.

**Remaining.** If both records are merged together, no removal is attempted. A file with a late event then stays in `D`, where its user saved it. That was read from the code.
