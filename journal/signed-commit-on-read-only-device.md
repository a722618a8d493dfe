# `discard` cannot drop a commit that was signed before write access ended

Found by an independent tester (a model).

**How it showed.** The servers refused the commit, and `discard` exited with 0 and "nothing was discarded". The save stayed queued.

**Cause.** `discard` looks only at the tasks of paths. A signed commit is in the outbox, and is already merged into the index.

**Fix.** `discard` now fails and names the path and the cause.

**Open.** The save stays queued, and sync waits on that device do not end, until it may write again. A merge cannot be undone, so dropping the
commit needs a rebuild of the index. That was not attempted.

**Test.** `SignedCommitScenarioTest`. The open part: `regressions/load/signed_commit_on_read_only_device.py`.
