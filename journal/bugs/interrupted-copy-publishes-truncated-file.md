# An interrupted copy of a working copy truncates a file on every device

**Found by.** An independent tester (a model), on real processes.

**Symptom.** `cp -a` stops after `.flette` and 1 MiB of a 4 MiB file. That part replaces the file everywhere, without a conflict. 0b4be7ca keeps both.

**Cause.** From reading the code: `cp` sets the modification time only after the last write, so `FileMatcher.postdatesCopy` of 57754231 takes the part for a save. `EditMatcher` asks that before its test for a partial file.

**Fix.** A file that may be a part of its version is a conflict, whatever its time: `CopiedRootScenarioTest.partOfAnInterruptedCopy*`.

**Cost.** Not measured.

**Test.** `interrupted_copy_publishes_truncated_file.py`.
