# A directory that is renamed under invalid ignore rules loses its conflict flags

**Open. Found by** the simulator, once its oracle no longer excused every move of a run that had an invalid rule.

**Symptom.** While `.fletteignore` is invalid, a user renames a directory that has a conflict. After the correction both versions are in
the new directory on every device, but the conflict copy is an ordinary file, and nothing is flagged.

**Cause.** A device examines no rename while its rules are invalid, because they may be meant to cover the new name. It repeats that
for files after the correction. The directory is indexed as a new one by then, and a copy that moves alone becomes an ordinary file.

**Rejected.** Publishing the move at once would also publish later edits under a name that the invalid line was meant to cover.

**Test.** `InvalidRuleRenameScenarioTest`, an expected failure. The oracle excuses only the directory renames of a device that reports
such rules before it has published them.
