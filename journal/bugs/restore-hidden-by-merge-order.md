# A slow device published ignored files after a restore and an edit of the rules

**Found by.** The script `restore_and_edit_publish_ignored_files`, once, at a load average of 150. The simulator reproduces it if the
returning device's work is delayed.

**Symptom.** A colleague restored an older `.fletteignore` and then edited it. A returning device published a file that the newer rules had ignored.

**Cause.** `EndedRules` detected a restore only if its version became live. If the edit was merged first, the restored version was replaced
on arrival, so the rule seemed to end by an edit. A second cause was found by reading the code: a detected restore was only noted in memory, so a
restart before the install of the edit forgot it.

**Fix.** Older rules stay in force while a record that precedes the live ignore file is missing, and a record that is replaced on arrival is examined too.
After a restore or a delete, the rules in force are also stored as lost, in rows that earlier releases read.

A checkpoint has no replaced versions, so the older rules then stay until a search of the file's history has examined those.

**Regression.** An independent tester (a model) showed that the search also counted a delete or restore that the device had merged long before, and withheld files
after a plain edit. It now skips the dots that were known when the rules were last current: `edit_after_old_restore_withholds_files.py`. After a restart before the search it examines all.

**Cost.** A rule that was edited away ends only when the earlier segments are merged or, after a checkpoint, when all but 9 servers have answered that search.

**After the retention.** A device that was absent for longer found no such history, and took both changes for an edit: the search treated an empty result as proof.
It now lists the servers' bases afterwards. If one covers a dot that the device had not merged while its rules were current, the rules count as lost.
A plain edit in such an absence therefore withholds the uncovered files too, until `flette folder withheld --publish`. So does a restart between an edit's merge and its download, if
the log was ever truncated. The file ID would identify a delete, but not a restore.

**Test.** `UncoveredFileScenarioTest#editAfterARestore*` and `#successiveEditsPublishInEveryOrder`.
