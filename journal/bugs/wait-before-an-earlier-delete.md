# A wait succeeded before an earlier delete was published

**Found.** By the simulator, in three of about 100,000 seeds.

**Cause.** A delete that waits for a rename partner passes its generation to that path. The partner was not woken, so a path that
it waited for in turn kept a later generation, which the wait did not cover.

**Fix.** `PathTable.requestPrerequisite` wakes a waiting task whose change generation it lowers.

**Test.** `PathTableTest`. No scripted scenario reproduced the order of events of those seeds.
