# `drain --cancel` succeeded, and the server was drained

**Found by.** A test by a model, on real processes.

**Cause.** A second administrator home reached only servers that had missed the drain. It signed nothing, and printed that the server was active.

**Fix.** The command exits with 1 unless most servers answer. It still sends the cancellation: a grid that has lost its active servers needs that
before it can remove them.

**Test.** `regressions/load/drain_cancel_in_partition.py`.
