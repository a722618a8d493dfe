# A repeated `folder leave` does not finish an interrupted one

**Found by:** an independent tester (a model).

**Symptom.** `folder leave --force` gets SIGHUP while the daemon reloads. Its repetition prints "not joined" and exits with 0, but claimed files stay read-only for good and the index stays.
The steps for a lost grid rely on those files being writable. With `--delete-archived`, the repetition exits with 1, and no command can delete the archived files or list the unsent ones.

**Promise.** The commands are safe to repeat, and `folder leave` makes claimed files writable.

**Cause.** `FolderJoiner.leaveFolder` first removes the folder from `device.conf`, which is the only record of its root. 045537e3 has the same order.

**Fix.** The root is recorded in the home before the configuration changes, and until the last step has ended. A repetition continues from that record, unless another folder of the home has been joined there.

**Cost.** From the code: two more synced writes per leave.

**Tests.** `regressions/load/interrupted_leave_cannot_be_repeated.py`
