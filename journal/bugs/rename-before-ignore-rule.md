# A renamed file lost to a delete because a later rule ignored its new name

**Found by.** The simulator (seed 17103 of a767b17).

**Symptom.** A user renamed a file that a colleague had deleted, and then ignored its directory. When the rule ended, the file moved to
`.flette/discarded` instead of surviving under its new name.

**Cause.** No scan reports the removal of an ignored file, so its move was sealed as if the file were gone, and protected nothing.

**Fix.** An ignored file gets a `stat` before its move is sealed, like one that is marked as removed.

**Cost.** Other devices may publish such a version again from the history, at the ignored path. They had its content before.

**Test.** `QueuedRenameScenarioTest.renamedFileSurvivesADeleteWhileALaterRuleIgnoresIt`.
