# A slow device publishes ignored files after a restore and an edit of the rules

Open. The script `restore_and_edit_publish_ignored_files` found it once, at a load average of 150. A colleague restored an older
`.fletteignore` and then edited it, and a returning device published a file that the newer rules had ignored.
The simulator reproduces it with seed 4 if the returning device's work is delayed by up to 50 ms.

The probable cause was read from the code, and no trace has confirmed it. `EndedRules.observeLiveVersions` detects a restore only if its
version becomes live. If the edit is merged first, the restored version is already replaced on arrival, so the rule seems to end by an edit.

No fix was tried. Observing replaced versions too would not suffice, because the file can be published before the restore's segment
arrives. Proposed: also keep the previous rules in force until the segments that precede the edit are merged.

Test: `UncoveredFileScenarioTest#editAfterARestoreReleasesNothingInEveryOrder`, an expected failure.
