# With files on demand, a restore did not report a taken name

**Found by** an independent tester (a model): `on_demand_restore_misses_taken_name.py`.

**Symptom.** Another, absent file has a deleted file's name. `restore --missing-only` counts the deleted file as unchanged, and exits with 0. A dry run, and so the page's
dialog, lists it as restored, and the run then skips it. A dry run also lists an absent conflict that has not changed.

**Promise.** HI6, HI19.

**Cause.** `RestoreGuard.hasOtherContent` compares only the local file, so `checkIdentity` passes for an absent one. Neither a dry run nor `--missing-only` downloads it.

**In 045537e3.** Yes.

**Fix.** The guard compares [the version that a download would install](on-demand-restore-drops-conflict-version.md).

**Cost.** None, by the code.

**Test.** `OnDemandRestoreScenarioTest#reportsAName*` and `#dryRunListsNoAbsent*`, and the script.
