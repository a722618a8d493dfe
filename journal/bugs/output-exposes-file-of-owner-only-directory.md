# An output exposes what an owner-only directory above its path protected

**Found by.** An independent tester (a model), with `backup_restore_exposes_owner_only_directory.py`. A scenario shows it also for `restore --output` by time, version and milestone.

**Symptom.** `P` has mode 0700, and `P/S/s` has 0644. An output of `P/S/s` has 0644, and one of `P/S` has 0755.

**Cause.** An output has only the entries at and below its path, each with its own mode.

**Fix.** The output's top entry is owner-only if a directory above the path was. A backup and a milestone supply the versions of those directories. On the grid, `FormerAncestors` finds them.

A milestone has no record of the directories above its own root. If there are any, its output is owner-only, with a warning.

**Rejected.** Storing the milestone's root as owner-only: a restore into the working copy would then restrict it there.

**Cost.** Such an output needs a `chmod` before others can read it, also that of a milestone below an open directory.

**Test.** `RestoredAncestorScenarioTest#outputFromAnOwnerOnly*` and `#outputOfAMilestoneBelow*`, and the script.
