# The steps for a lost grid published a claim's mode

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A claimed file was read-only on every device of the new grid.

**Cause.** The steps removed `.flette`, which has the only record that the mode is a claim's.

**Fix.** The steps first leave the folder, which needs no server and makes those files writable. The product is unchanged.

**Cost.** One more step.

**Open.** The former steps still publish the mode: without `.flette`, the file equals one that its user has made read-only, and the stricter mode wins.

**Tests.** `load/new_grid_publishes_claim_mode.py`, which follows the new steps, and with `--without-leave` the expected failure.
