# A device behind a long backlog published files that a rule covered

**Found by.** A model, from a remainder in [the earlier fix](ignore-rule-during-absence.md); reproduced in the simulator.

**Symptom.** A returning device that needed over 30 s to merge the log published a new file that an acknowledged rule covered.

**Cause.** The wait for the rules ended after 30 s, as if none had been added.

**Fix.** After 30 s the device searches the log for `.fletteignore`. New files keep waiting while such a record, or a base checkpoint, is not merged, or the search fails.

**Cost.** Behind a backlog with a rule, or after an absence beyond the retention, new files wait for that merge. One search every 5 s meanwhile.

**Tests.** `BacklogRuleScenarioTest`.
