# A republished conflict copy took the main file's name

**Found by.** `LostJournalRenameScenarioTest`, after an unrelated change had shifted the simulator's timing. On 045537e3 it fails for 5 of 10 seeds.

**Symptom.** A device lost its index and journal, and its user renamed a directory with a conflict. Both versions were published again, but the file and its copy could exchange their contents.

**Cause.** `CaptureSteps.captureCopiedConflict` ranked the copy by the time of its capture, which could follow that of the main file.

**Fix.** It ranks below the other versions at the path, as a moved conflict copy does.

**Cost.** None.

**Tests.** `LostJournalRenameScenarioTest#republishedConflictKeepsItsMainFile`.
