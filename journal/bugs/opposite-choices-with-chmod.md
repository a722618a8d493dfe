# Opposite choices with a chmod deleted the file everywhere

**Found by:** an independent tester (a model).

**Symptom:** Two authors each deleted their conflict copy and changed their file's mode. No version remained.

**Cause:** The chmod was published first, so the main file no longer had the chosen base. Each copy's delete was then a plain one, which
also replaces a chmod of its version.

**Fix:** A substitute counts as the version that it stands in for, both as the chosen main file and as the live copy.

**Cost:** One more record. [Another entry](choice-lost-to-opposite-choice-and-edit.md) covers a colleague who edits instead.

**Test:** `CopyChangeScenarioTest.oppositeChoicesWithAChmodConflictAgain`; the script `opposite_choices_with_chmod_delete_file`.
