# The move to a new grid publishes the read-only mode of claimed files

Found by: an independent tester (a model).

**Symptom.** A colleague has claimed `plan.dwg` when the grid is lost. After the steps of "Lost grid" in `docs/recovery.md`, the file is read-only on every
device, also on the claimer's, although the new grid has no claim. 045537e3 has this too.

**Cause.** Only `.flette` records which modes a claim has set (`ProtectedFiles`). `folder leave` resets them, but step 2 moves `.flette` away instead.
The join then takes mode 0444 for the user's, and the other devices add it to their equal files.

**Fix.** Open.

**Tests.** `regressions/load/new_grid_publishes_claim_mode.py`
