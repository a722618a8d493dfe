# A colleague's file counted as a temporary file

**Found by.** A review of the undecidable cases (a model).

**Symptom.** `mv survey.jpeg site.jpg` replaced a colleague's `archive.jpg`, the concurrently renamed `site.jpg`.

**Cause.** Every source with another extension counted as the temporary file of a save.

**Fix.** It does so only if this device wrote it. Its age is no evidence, since a save can take any time.

**Test.** `RefutedCaseScenarioTest#renameOfAColleaguesFile*`.
