# Future file times held ordinary saves

Found by an independent tester (a model). Saves of files that came from a faster clock, or from an archive with future times, took
minutes.

**Cause.** Any save with a lower modification time than its predecessor counted as a restored file.

**Fix.** It counts only if the modification time is over 2 s before the change time, which shows that a tool has set it.

**Test.** `BoundedDelayScenarioTest.saveOverAFutureTimestampIsNotDelayed`, `SteadyUseScenarioTest` and
`future_timestamps_hold_saves.py`.
