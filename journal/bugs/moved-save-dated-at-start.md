# A save that was moved during a stop got the time of the start

**Found by.** An independent tester (a model), on real processes.

**Symptom.** `resolve --keep-newest` kept the older of two saves, because its file had been moved while the daemon was stopped.

**Cause.** The report suspected `SaveTimes`, which was right about the save. But a rename was dated at its capture, the save replaces
that rename's KEEP, and the seal raises a record's time to that of every record that it replaces.

**Fix.** A rename has the change time of its target, if the rename was the last change there. A KEEP bounds a save by the time of
the version that it keeps, since the save can precede the rename. That also covers a renamed directory and a deleted conflict copy.

**Remains.** A rename sets the file's change time, so a save that was moved later counts from its move. Its modification time is no evidence,
because applications and copies set it. A directory whose entries changed after its rename is dated at the start.

**Cost.** Two more `stat` calls per probe of a rename. No format change.

**Tests.** `StoppedDeviceScenarioTest.movedSaveKeepsItsTime` and `keep_newest_keeps_older_moved_save.py`.
