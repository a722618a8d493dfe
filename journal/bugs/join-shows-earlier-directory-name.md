# A joining device shows the earlier name of a renamed directory

**Found by.** The promise checker, once (V5). A scenario with a checkpoint and a slow link reproduces it.

**Symptom.** A new save overtakes the backlog, and shows its directory under the present name. The checkpoint then moves the directory to its earlier name, until the rename arrives from the log.

**Cause.** A directory's own records decide its name. The chains of its descendants count only while it has none, even if they have a later link.

**What was tried.** In 29 runs, the user moved a file into either name, or renamed one, 0 to 8 s after the earlier name appeared, with and without a lock file. The moved file always followed a colleague's rename.
A rename of the name that the installer had already vacated gave a second directory, as it does after any merged rename.

**Fix.** Open. Letting a descendant's later link win changes the tree of existing logs, so releases would disagree. Hiding the directory until the rename arrives would hide the new save too (P5). Neither was built.

**Test.** `CatchUpScenarioTest#newDeviceNeverShows*`, an expected failure.

**Cost.** None, since the code is unchanged.
