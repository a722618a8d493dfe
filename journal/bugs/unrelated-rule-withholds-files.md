# An unrelated new rule withheld the files of a removed one

**Found by.** An independent tester (a model), on real processes.

**Symptom.** One edit removed the rule `/Deliverables/` and added `/Scratch/*`. Nothing had moved, but `Deliverables` was withheld instead of published. Every `wait` exited with 0.

**Cause.** `EndedRules.hasMovedRule` joins each directory that a new rule names with each suffix of the path. A rule that ends in `/*` matches every such path, so it looks like the moved form of any rule.

**Fix.** A rule that covers every name in a directory counts as moved only if the ended rules covered every name in the old one.

**Cost.** None known.

**Tests.** `WithheldEntryScenarioTest.ruleForAWholeOtherDirectoryPublishes`; `unrelated_rule_withholds_files.py`.
