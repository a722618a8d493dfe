# A directory that was renamed under invalid ignore rules lost its conflict flags

**Found by** the simulator, once its oracle no longer excused every move of a run that had an invalid rule.

**Symptom.** While `.fletteignore` is invalid, a user renames a directory that has a conflict. After the correction the conflict copy was an
ordinary file, and nothing was flagged. A test of the neighbouring case showed a leak: if the corrected rules covered the new name, its
files were moved there all the same.

**Cause.** A device examines no rename while its rules are invalid, because they may be meant to cover the new name. After the correction it
repeated that for files only, and without a look at the new rules. The directory was indexed as a new one by then.

**Fix.** The new name is still indexed, so that its saves are spooled, but the inode stays recorded at the old name, also across a restart.
After the correction the rename is examined as usual, and the moved rows replace those of the unpublished directories. No rename has an ignored target.

**Regression.** The first version renamed some directories back and forth every second (seeds 355 and 34467 of c70ab3b). A row move took both
inodes of a reused name along, so the new directory at the old name looked renamed. With such a directory, no inode moves now, and the scan
records them again: `LateDirectoryRenameScenarioTest.renameIsNotReversedByTheNewDirectory`.

**Rejected.** Publishing the move at once would also publish later edits under a name that the invalid line was meant to cover. Leaving the
new name unindexed would spool none of its saves.

**Cost.** None. Without inode numbers, a restart before the correction still gives the old result.
A directory with no local file needed [another fix](empty-directory-renamed-under-invalid-rules.md).

**Test.** `InvalidRuleRenameScenarioTest`. The oracle's exemption is gone.

**A later case** (seed 8544 of 11c5e953). A save at the old name was copied during its first second, while it waited for its parent, and the next save published that copy as an
edit of the renamed file. Only one of the four waits had the exception for postponed renames. It is now in the function that they share: `#repeatedSaveAtTheOldName*`.

In seed 3367 a delayed save was captured after a restart, so its version was younger than the new directory, and its file stayed at the old name. A file's change time
now takes precedence over its version's time. This has no scenario.
