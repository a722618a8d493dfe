# `discard` could not drop a commit that was signed before write access ended

Found by an independent tester (a model).

**How it showed.** The servers refused the commit, and `discard` exited with 0 and "nothing was discarded". The save stayed queued, and sync waits on that device did not end.

**Cause.** `discard` looked only at the tasks of paths. A signed commit is in the outbox, and is already merged into the index.

**Fix.** A merge cannot be undone. `discard` moves the commit's files and spooled saves to `.flette/discarded`, drops the commit, and has the index rebuilt
as after damage. It refuses if the outbox also has paths outside the discarded one. A first fix only reported the path.

**Cost.** The device restarts 1 s after the command, and hashes the folder. If it stops within that second, the command must be repeated.

**Test.** `SignedCommitScenarioTest`, `signed_commit_on_read_only_device.py`.
