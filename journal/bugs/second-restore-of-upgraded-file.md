# A second restore skips a file that 0.1.0 saved

Found by an independent tester (a model).

**Symptom.** A file was saved twice by 0.1.0, and deleted after the upgrade. A restore of the first save brought it back; a restore of the second then
reported "another file has this name now".

**Cause.** Each edit of 0.1.0 is a file of its own. `FileLifetimes` compared the restored file's content only with the saves of the one being restored.

**Fix.** It also takes the saves at the same home path, if the earlier file has no delete and none lies between the two.

**Test.** `second_restore_skips_upgraded_file.py`.

**Cost.** A restore keeps one more object in memory per version of a deleted file.
