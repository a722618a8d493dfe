# A failed repair made `backup verify` accept a damaged milestone

Found by an independent tester (a model) that read the code; reproduced in a scenario.

**How it showed.** A chunk of a milestone was damaged in the backup, and `run --repair` could not read it from the grid. Once the milestone had ended there and another run had
succeeded, `verify` only warned that the file was "never copied", and exited with 0.

**Cause.** The repair recorded the milestone as incomplete, and the catalog let that record replace the complete one.

**Fix.** A complete record stays, as it does for bases and commits.

**Cost.** Not measured.

**Test.** `MilestoneScenarioTest#failedRepairHidesNoDamageOfItsBackup`.
