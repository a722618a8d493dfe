# The page and health showed a failure after Resume

**Found by.** An independent tester (a model), in a browser.

**Symptom.** "Only 0 of the required 10 servers stored the data" stayed until the resumed upload ended.

**Cause.** The failure that the pause caused was kept until the next commit.

**Fix.** A failure is not kept while the log itself reports too few servers. The rate of a resumed upload is still too high for a
few seconds.

**Cost.** None measured.

**Test.** `StatusAccuracyScenarioTest#reportsNoFailureWhileAResumedUploadRuns`.
