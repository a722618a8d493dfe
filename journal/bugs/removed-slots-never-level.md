# The shares of a removed server never levelled

**Found by.** An independent tester (a model), on real processes: `regressions/load/removed_slots_never_level.py`.

**Symptom.** After a server's removal, its shares moved to a newly added small disk and stayed there, with `EXHAUSTED`.

**Cause.** A removed server keeps its slots. Substitutes follow an unweighted order, and only a slot's holder could pass it on.

**Fix.** A substitute passes such a slot on like its own. The same assignment gives the set's other vacant slots to their substitutes, because a
change of the holders changes the order, and would otherwise move all those shares again. Two substitutes that do so at once are merged slot
by slot, and a release still needs 10 confirmations under one assignment.

**Cost.** A new small disk still first takes its unweighted part of the vacant slots, and then passes it on.

**Tests.** `RebalanceTest.slotsOfRemovedServersMoveToo`.
