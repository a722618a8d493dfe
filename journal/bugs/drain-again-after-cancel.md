# A second drain copied nothing

Found by an independent tester (a model).

**How it showed.** Drain, cancel, stop the substitutes, drain again and start them: `drained` after 3 s, with 0 bytes copied.

**Cause.** `LogFollower` kept the cancellation only in memory, while the trimmer released the copies on disk. After the restart the stored
set of available servers equaled the present one, so no rescan started.

**Fix.** Each change of the set is stored. The trimmer releases nothing until the followers and the bases have stored the present set,
because the pass over a base's groups had the same gap. `drained` now needs [confirmed shares](drain-with-full-servers.md) anyway.

**Cost.** One index write per peer and change.

**Test.** `DrainTest.drainAfterCancellationAndRestartCopiesAgain`.
