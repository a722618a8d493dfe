# `grid status` said 10 of 10 shares for a version without any

**Found by.** An independent tester (a model), on real processes.

**Symptom.** All 10 holders of a version were down, and the others had finished their repair.

**Cause.** A missing server counted as replaced once the others had taken over the commits that they knew of.

**Fix.** With 10 or more unreachable servers none counts as replaced. With 8 or 9, a reachable holder already kept the repair
unfinished.

**Cost.** While a site of 10 is down the bound is 0, even if every version is repaired. `grid verify` counts the known ones.

**Test.** `RepairTest.shareCountIsALowerBoundAfterTooManyHoldersAreLost`.
