# One stalled disk hung the administrator's commands

Found by an independent tester (a model).

**How it showed.** With the fsyncs of one of 12 servers stalled, `create-folder`, `revoke` and `remove-server --force` did not end.

**Cause.** A server confirms a statement after its fsync, and keeps sending heartbeats meanwhile. The exchange had no timeout.

**Fix.** A server that has not confirmed after 15 s counts as not reached.

**Cost.** Such a command takes 15 s.

**Test.** `regressions/load/stalled_disk_hangs_administration.py`.
