# `flette changes` listed former names, and deletes that had lost

**Symptom.** After `mv a b; edit b; mv b c; rm c`, the listing had `deleted c`, `edited b` and `created a`. A file that had survived a
concurrent delete had the single row `deleted`. The independent check found both, with 15 wrong paths in one recorded run.

**Cause.** Rows were unique by present path. A deleted node has none, so each record fell back to the path that it was written at. And the
newest record was taken for the outcome, although a delete never wins against a concurrent change.

**Fix.** Rows are unique by node too. A delete at a live path gets no row unless a filter may hide the winner, and each row says whether its
path exists now. `ChangeListingScenarioTest` has both histories.
