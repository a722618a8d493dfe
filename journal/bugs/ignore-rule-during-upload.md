# A new rule did not stop a running upload

An independent tester (a model) added a rule 3 s after copying a video into the folder. The video was published 25 s later, because the
rules were checked only before the upload. They are now checked again before the seal. The upload itself still finishes; its
encrypted shares have no reference and are collected.

Tests: `LateRuleScenarioTest.ruleStopsAFileThatIsBeingUploaded`, and the script `ignore_rule_during_upload`.
