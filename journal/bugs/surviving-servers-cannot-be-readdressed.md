# The 3 surviving servers of 10 could not all get new addresses

**Found by.** An independent tester (a model), on real processes.

**Symptom.** `set-address` reached no server at its old address and refused. With `--offline` it waited for a majority that no
longer existed.

**Cause.** A regression from the [majority rule](administration-in-partition.md): before it, the next command sent offline changes
to any server.

**Fix.** If no server answers, `set-address` tries the new address.

**Cost.** None measured.

**Test.** `regressions/load/surviving_servers_cannot_be_readdressed.py`.
