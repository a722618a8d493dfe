# `resolve` overwrote a withheld file

**Found by:** an independent tester (a model).

**Symptom:** On a device whose `plan.dwg` was withheld, keeping a colleague's version replaced that file. Its bytes were then
nowhere.

**Cause:** The command refused only unpublished and modified files, and a withheld file is neither.

**Fix:** The command refuses, and names `flette folder withheld`. Independently, a replaced withheld file now counts as a [last
copy](last-copy-after-retention.md), so `withheld --discard` also keeps it for 30 days.

**Cost:** None.

**Test:** `ResolutionScenarioTest.resolutionDoesNotReplaceAWithheldFile`, `resolve_destroys_withheld_file.py`.
