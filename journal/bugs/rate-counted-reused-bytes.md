# A resumed upload showed eight times its rate

**Cause.** One counter gave both the progress and the rate, so chunks that an earlier attempt had stored counted as just transferred. So did those of a previous
version, in both directions.

**Fix.** A transfer reports transferred and reused bytes apart, and only the former make the rate.

**Test.** `StatusAccuracyScenarioTest.rateOfAResumedUploadOmitsWhatWasSentBefore`.
