# A full disk was no problem in the status

With 10,733 downloads left, `admin devices` showed 1,024, 219, 1,024 and 403 blocked paths, and "0 problems".

**Cause.** Lack of space was reported only per path. At most 1,024 such paths keep a task. One that retried left that group, a new task took its position, and
the new one was reported only after its sixth failure.

**Fix.** The folder has one problem while any path lacks space, and a blocked task keeps its position. `wait` names one path instead of 20, and the page no longer says "Syncing".
The missing size is not shown: the index has no such total.

**Test.** `StatusAccuracyScenarioTest.fullDiskIsOneSteadyProblem`.
