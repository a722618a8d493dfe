# A recovered directory rename undid a colleague's rename inside it

**Found by.** A model, and reproduced in a simulator scenario.

**Symptom.** After a queued `mv D E`, a concurrent `mv D/a.txt D/z.txt` and a lost index, the file was `E/a.txt` instead of `E/z.txt`.

**Cause.** No record has the source of a move, so `LostChanges` took the file's present path, as if its user had renamed `z.txt` back.

**Fix.** The log of shown versions also keeps the withdrawn records. If it has none for the present path, and the file once had its local name in
the renamed directory, it has only moved with that directory. The first attempt published an edit of such a file as a new file, because the
colleague's move had won before `EditMatcher` looked for the base; it now accepts the target of any recovered move.

**Cost.** A rewrite of the log drops withdrawn records. If one falls between the user's renames and the loss of the index, a rename back to a
former name in the renamed directory is not recovered.

**Test.** `LostQueueScenarioTest.recoveredDirectoryRenameKeepsAConcurrentRenameOfItsChild` and `recoveredRenameOfAChildToItsFormerNameIsPublished`.
