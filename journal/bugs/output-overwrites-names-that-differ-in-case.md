# A restore to exFAT overwrote names that differ only in case

**Found by** an independent tester (a model): `output_case_collision_loses_file.py`, which is also the test.

**Symptom.** Of 90 pairs like `100.PDF` and `100.pdf`, up to 14 files counted as restored and were overwritten.

**Cause.** Without an exclusive rename or hard links, a rename checks the name and then takes it. `OutputDestination` ran those on concurrent workers.

**Fix.** It creates one name at a time, so the second of a pair fails and is reported.

**Cost.** The renames of one restore are serial; not measured.
