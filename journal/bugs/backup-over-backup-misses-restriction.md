# A backup file stayed readable after a concurrent `chmod 600`

**Found by.** An independent tester (a model), once. Five combinations of names in a scenario reproduced it for one.

**Symptom.** A save renamed `a.txt` over an existing `a.bak` while a colleague restricted `a.txt`. The restricted bytes stayed readable in `a.bak`.

**Cause.** Only a new node named the file that it was made from. With an earlier backup at that name, the rename is a save of that backup's node.

**Fix.** A save names its source too. As for a new node, that has no effect once the target's own owner-only flag has ever been changed.

**Test.** `CompoundRenameScenarioTest#concurrentRestrictionOfEitherName*`.
