# A restored administrator home applied an offline change again

**Found by.** An independent tester (a model), who read the fix of [the offline purge](offline-purge-after-cancel.md).

**Symptom.** A forced retention of 5 s had been published and then raised again. `admin list` in a home restored from before the
publication set it again, and the history was collected.

**Cause.** The first fix for outdated homes signed a new statement, and nothing recorded that the offline one was settled.

**Fix.** The new statement names the offline one, also if it only drops it.

**Cost.** None measured.

**Test.** `regressions/load/restored_home_repeats_offline_change.py`.
