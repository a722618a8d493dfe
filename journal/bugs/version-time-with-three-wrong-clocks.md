# Three wrong server clocks falsified a device's times

**Found by.** An independent tester (a model), on real processes.

**Symptom.** The 3 nearest of 12 servers were 2 days behind, and so were the versions of a device with the right time.

**Cause.** The offset was the median of the first 5 answers.

**Fix.** The measurement ends when most reachable servers agree, or else with the median of all answers.

**Cost.** The first save after a start or a suspend waits for half of the servers instead of 5.

**Test.** `regressions/load/version_time_with_three_wrong_clocks.py`.
