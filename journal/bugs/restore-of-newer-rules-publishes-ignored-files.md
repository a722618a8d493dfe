# A restore of `.fletteignore` with a newer modification time publishes ignored files

**Found by.** An independent tester (a model), with `restore_of_newer_rules_publishes_ignored_files.py`. 045537e3 has it too.

**Symptom.** A rule arrives in a copy that keeps an old modification time, such as a template. An undo of that device, or a `restore --at`, ends the rule.
The files that it covered on other devices are published, and not withheld.

**Cause.** `EndedRules.isEditOf` tells an edit from a restore only by the modification times. The restored version is the newer one here, so it counts as an edit.

**Fix.** Open.
