# A restore took a deleted file and the file that has its name for a conflict

**Found by.** An independent tester (a model), on real processes.

**Symptom.** After `rm plan; mv draft plan`, a restore of the directory neither restored nor reported `plan`, and wrote `draft` as a conflict copy.

**Cause.** Both were mapped to one path, and then treated as concurrent versions.

**Fix.** The file that is at the path keeps it. A file from another former path is reported as skipped.

**Test.** `RestoreIdentityScenarioTest.reportsADeletedFileWhoseNameARenamedFileHasTaken`; `restore_confuses_deleted_file_with_renamed_one.py`.
