# The save of a large bundle revives the versions of a conflict

**Found by.** An independent tester (a model), on real processes, after 03a02acd. 0b4be7ca passes.

**Symptom.** That of [a slow save](slow-save-revives-conflict-versions.md), for a bundle in which 40 files precede the one in conflict.

**Cause.** `RecreatedDirectories.getLossTest` looks for a conflict only among the 32 sampled files.

**Fix.** Open.

**Test.** `large_bundle_save_revives_conflict_versions.py`.
