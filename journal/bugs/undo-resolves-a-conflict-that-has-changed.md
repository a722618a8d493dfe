# An undo resolved a conflict that had changed during its download

**Found by** an independent tester (a model): `undo_on_demand_drops_save_during_download.py` and `remove_new_skips_absent_backup_file.py`.

**Symptom.** With files on demand, an undo removed a colleague's save that arrived while it fetched the conflict. And `--remove-new` skipped an absent `plan.bak` once it had fetched `plan.dwg`.

**Cause.** `Restorations.keepVersion` called itself after the fetch, so the undo's checks did not run again. An absent file whose source is local counts as resident, but nothing requested it.

**Fix.** Like the other changes, a resolution fails as busy after its fetch, and each attempt compares the path's versions with the planned ones. Every absent file is fetched.

**Cost.** None known.

**Tests.** `OnDemandRestoreScenarioTest`.
