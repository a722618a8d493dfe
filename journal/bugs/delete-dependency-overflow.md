# Two deletes in a reused directory halted the daemon

**Found by.** The simulator (seed 26768 of ea7faa4).

**Symptom.** A `StackOverflowError`, after a directory was renamed offline to a blocked name and its old name was used again.

**Cause.** `PublishView.awaitsDelete` follows the tasks that wait for each ancestor. A child can wait for its own directory's queued delete,
which led back to that directory.

**Fix.** The search visits each directory once. It costs nothing.

**Test.** `QueuedRenameScenarioTest.deletesInAReusedDirectoryWithABlockedNewNameDoNotHaltTheDaemon`.
