# A directory that takes an indexed name during a stop loses its identity

**Found by.** An independent tester (a model), on real processes.

**Symptom.** While no daemon runs, a user deletes `Current` and seconds later renames `Next` to `Current`. A colleague's concurrent edit of
`Next/plan.dwg` brings `Next` back, and `Current/plan.dwg` keeps the overwritten version, unflagged. After an exchange of the two directories,
the edit conflicts with the other drawing. A paused device lets the edit follow.

**Cause.** From reading the code: `RenameDetector` proposes a rename only for a directory at a new path. Here the renamed directory is at an indexed path, whose
files have the same names, so it is taken for the save of a bundle. Its inode, which the index has under `Next`, is not used.

**Fix.** The records of [the replacement](replacing-directory-leaves-edits.md) and [the exchange](exchanged-directory-loses-identity.md) have the rules and their costs.

**Tests.** `stopped_directory_takes_used_name.py`.
