# An edit in a restored or copied home has the time of the rebuild

**Found by.** An independent tester (a model), in a recorded run of 1fc69cf4.

**Symptom.** The history listed saves that preceded the end of the rebuild 16 to 58 s late. `restore --at` and `undo --since` use that time.

**Open.** The cause is not traced, and no fix was attempted.

**Test.** `restored_home_misdates_edit.py`.
