# A new directory's file moved into its renamed predecessor

**Found by.** An independent tester (a model), on real processes.

**Symptom.** Under invalid ignore rules, a user renamed `Current` and saved a file in a new `Current`. After the correction that file moved to the renamed directory on every device.

**Cause.** The postponed row move left `Current` without a row, so the spooled save was sealed without waiting for the new directory. Copies elsewhere
looked like a restore, which delayed that directory's version until a follow-up had moved the file.

**Fix.** An entry below a vacated path also waits for an ancestor that is not read yet, and always ends the restore delay of its ancestors.

**Cost.** One more commit before such a save.

**Test.** `InvalidRuleRenameScenarioTest#fileInANewDirectoryAtTheOldNameStays`, and `invalid_rules_move_new_directory_files.py`.
