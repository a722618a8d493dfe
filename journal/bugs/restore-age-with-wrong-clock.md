# An age in restore --at counted from the device's wrong clock

**Found by.** An independent tester (a model), on real processes.

**Symptom.** On a laptop that was 40 s behind, the restore selected an earlier state.

**Cause.** Versions have the servers' time, and the command used the local one.

**Fix.** It asks the daemon for the servers' time.

**Cost.** None measured.

**Test.** `regressions/load/restore_age_with_wrong_clock.py`.
