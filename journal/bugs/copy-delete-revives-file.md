# A copy's delete revived a deleted file, or invented a conflict

**Found by:** the simulator (seeds 19891 and 22444), and an independent tester's (a model's) soak.

**Symptom:** A file that a colleague had deleted returned, or a colleague's edit conflicted with its own predecessor.

**Cause:** The delete of a copy published the main file again like an edit. If it was found late, it even did so for a later save.

**Fix:** That version is now a substitute. It is decided at the seal, after the catch-up,
and omitted if the file was deleted or edited. A later edit or delete of the original replaces it. The read of a main file also
looks for its vanished copies. The [tree model](../tree-model.md) has since replaced substitutes with KEEP records.

**Rejected:** A plain delete with a repair afterwards needs the first device to stay online, and loses a version if it does not.

**Cost:** One `stat` per copy and save; a flag in the index and a dot in the log. [Another entry](substitute-against-concurrent-edit.md) covers the
races that remained.

**Test:** `CopyChangeScenarioTest`.
