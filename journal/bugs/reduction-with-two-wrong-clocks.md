# Two fast clocks applied a pending retention reduction

Found by an independent tester (a model).

**How it showed.** With 2 of 12 servers 25 hours ahead, `set-retention a 5s` without `--force` destroyed the history within 30 s.

**Cause.** Each server decided by its own clock that the reduction was in effect. It asked the majority only for the checkpoint's age, and
compared that with its own short retention. Two such servers made the checkpoint a base for all.

**Fix.** A server reports the retention that is in effect there with each checkpoint, and its age counts only if it reaches that too.
The day also [counts from the receipt](reduction-with-wrong-administrator-clock.md), so a constant offset has no effect at all.

**Cost.** One field in `CheckpointStatus`.

**Test.** `BaseSelectionTest.fastClocksOfAMinorityApplyNoReduction`.
