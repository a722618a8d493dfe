# An exchange in a copied working copy loses a version

**Found by.** An independent tester (a model), on real processes.

**Symptom.** `plan.bak` has the former version of `plan.dwg`. After `cp -a` of the working copy and an exchange of the two, both have the newer version everywhere. 0b4be7ca keeps the older one as a conflict copy.

**Cause.** From reading the code: since 0c5ecc90, `EditMatcher` decides for each side alone. `plan.bak` counts as exchanged and replaces its base. `plan.dwg` has a former content, so it counts as outdated and is overwritten.

**Fix.** Only files that the history does not match count as exchanged: `CopiedRootScenarioTest.exchangeWithAFormerVersion*`.

**Cost.** Not measured.

**Test.** `exchange_after_copy_loses_version.py`.
