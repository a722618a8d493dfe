# A restored home publishes the old name of a renamed directory

**Found by.** An independent tester (a model), in a recorded run of 1fc69cf4.

**Symptom.** A colleague renames `Draft` to `Final`, and an open document keeps `Draft` here. A backup of that state is restored. An empty `Draft` appears on every device.

**Open.** The history has a new record of the directory by the restored device. The cause is not traced further, and no fix was attempted.

**Test.** `restored_home_revives_held_directory.py`.
