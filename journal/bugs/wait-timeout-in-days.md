# wait --timeout 1d waited for one second

**Found by.** An independent tester (a model), on real processes.

**Symptom.** The wait failed after 1.0 seconds.

**Cause.** Java parses `1d` as a double literal.

**Fix.** The option is a decimal number, so a unit is a usage error.

**Cost.** None measured.

**Test.** `regressions/files/wait_timeout_in_days.py`.
