# With files on demand, a restore removed one version of a former conflict

**Found by** an independent tester (a model), by mirroring random histories in a full folder and one with files on demand: `on_demand_restore_drops_conflict_version.py`.

**Symptom.** A file had a conflict at the restored time, and one version has survived. If the file is absent, `restore --at` or `--milestone` can replace that
version by the other, and write it nowhere. It exits with 0, and the current version has left every working copy. The history keeps it.

**Promise.** HI9, BR9.

**Cause.** `RestorePlanner.planSteps` runs before the download. Without a main file it gives the name to the first former version, and omits the other because that is
"still live". The write then fetches and replaces it. `DeviceUndo.writeVersions` uses the same plan, and so skips the file as "changed during the undo".

**In 045537e3.** Yes.

**Fix.** Every decision about a path's main file asks `Entry.showsContentOnceFetched`, which for an absent file names the version that a download would install.

**Cost.** None, by the code.

**Test.** `OnDemandRestoreScenarioTest#formerConflictGetsBoth*`, and the script.
