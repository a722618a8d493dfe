# A recovered directory rename undoes a colleague's rename inside it

**Found by.** A model, and reproduced in a simulator scenario.

**Symptom.** After a queued `mv D E` with saves of `a.txt`, a concurrent `mv D/a.txt D/z.txt` and a lost index, the file is `E/a.txt` instead of `E/z.txt`.

**Cause.** Read from the code, not confirmed by a fix. No record has the source of a move, so the user may have renamed `z.txt` back.

**Fix.** Open. None was attempted.

**Test.** `LostQueueScenarioTest.recoveredDirectoryRenameKeepsAConcurrentRenameOfItsChild`, an expected failure.
