# The save of a large bundle revives the versions of a conflict

**Found by.** An independent tester (a model), on real processes, after 03a02acd. 0b4be7ca passes.

**Symptom.** That of [a slow save](slow-save-revives-conflict-versions.md), for a bundle in which 40 files precede the one in conflict.

**Cause.** `RecreatedDirectories.getLossTest` looks for a conflict only among the 32 sampled files.

**Fix.** The search for a conflict goes beyond the sample (68d851f5). Its cost is not measured. See [the rule](replacement-removes-renamed-version.md).

**Test.** `large_bundle_save_revives_conflict_versions.py`.
