# An overwritten version is removed before its successor arrives

**Found by.** Seed 4841 (7a8d8b82), a rename over the main file of a conflict of three files. It was first taken for an error of the oracle.

**Cause.** The action was KEEP, REMOVE, KEEP, SAVE. The two KEEPs had different holders, so the queue split it after the REMOVE, which was then published without the SAVE.

**Fix.** `Capture` puts the nodes that lose no version first. If one node has three versions on different holders, its first KEEP still precedes the SAVE. Readers then see the two remaining versions until the third arrives.

**Test.** `DeleteOrderScenarioTest#overwrittenVersion*`.
