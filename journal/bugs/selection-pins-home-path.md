# A selection change rewrote the root as an absolute path

**Found by.** An independent tester (a model), on real processes.

**Symptom.** After a colleague's rename, a moved home no longer synced.

**Cause.** Each change wrote all keys of the folder, with the resolved root.

**Fix.** Only the keys that change are written.

**Cost.** None measured.

**Test.** `SelectionSettingsTest`, `regressions/files/selection_pins_home_path.py`.
