# The rename of a synced file was published as a delete while another entry was withheld

**Found by.** An independent tester (a model), on real processes.

**Symptom.** After the loss of `.fletteignore`, a device withheld one directory. A later move of a synced file, or rename of a synced directory, to a path that a lost rule matches deleted it on every other device. So did the rename of a file that a withheld one had replaced, although it was published. Every `wait` exited with 0.

**Cause.** `EndedRules.tryFollowEntry` withholds a new path that a scanned rule matches, or whose identity was ever withheld, without asking whether the entry is a synced one under a new name. The target then counts as ignored, and the source as deleted. An identity is not released when its entry is published.

**Fix.** Open.

**Tests.** `lost_rule_deletes_renamed_file.py`.
