# An output exposes what an owner-only directory above its path protected

**Found by.** An independent tester (a model), as a lead for `backup restore --path`. A scenario confirmed it, also for `restore --output` by time, version and milestone.

**Symptom.** `P` has mode 0700, and `P/S/s` has 0644. An output of `P/S/s` has 0644, and one of `P/S` has 0755.

**Cause.** An output has only the entries at and below its path, each with its own mode.

**Fix.** The output's top entry is owner-only if a directory above the path was. A backup and a milestone supply the versions of those directories. On the grid, `FormerAncestors` finds them.

**Open.** A milestone whose own root is below the owner-only directory has no record of that directory, so its output is still open.
Storing the root as owner-only was rejected: a restore into the working copy would then restrict it for good. Restricting every output of a directory's milestone was rejected too, since most are open.

**Cost.** Such an output needs a `chmod` before others can read it.

**Test.** `RestoredAncestorScenarioTest#outputFromAnOwnerOnly*`. `#outputOfAMilestoneBelow*` is expected to fail.
