# A restore or an absent ignore file published ignored files

An independent tester (a model) restored the root to a time before a rule, and in another run moved `.fletteignore` away for 3 s.
Both times another device published its ignored files at once, since every end of a rule counted as an edit.

`EndedRules` now stores the rules in force. If they end because the file is gone, or because one with an older modification time replaces
it, they stay in force until a scan has found the paths that only they cover. Those paths then count as ignored, and are listed as withheld
until `folder withheld --publish`, a new rule or their deletion.

Keeping the rules until a release was rejected, because files that are created later would be withheld too. So were the withheld rows of a join:
an edit publishes those, and they cannot cover a directory. Skipping the file in `restore` would not have covered a backup tool.

Costs: a new index table and one more scan. A colleague's files at a withheld path are not installed until the release. An edit on a device whose
clock is behind the previous edit looks like a restore.

Tests: `UncoveredFileScenarioTest`, and the scripts `root_restore_publishes_ignored_files` and `ignore_file_briefly_absent`.

Another independent tester (a model) found two gaps. A device that was absent compared only the last version, so an edit after a restore hid the restore. Each merged
version now counts; one that a checkpoint skips is still missed. And a withheld entry was published when its user moved it. It is now followed by its inode while the daemon runs.
Scripts: `restore_and_edit_publish_ignored_files` and `moved_withheld_file_published`.
