# A file is missing or has an earlier name while a rename races (U32, U33, U35)

**Found by.** The promise checker, in four reports of its long runs.

**Symptom.** While a rename races with a delete or an older version, a file is at neither name, or at an earlier one, for half a second. Once, a save kept the earlier name. [The items](../open-violations.md#items) have each history.

**Cause.** Not traced.

**Fix.** Open. [Directed scenarios](../tree-model.md#attempts-at-the-remaining-returns) did not reproduce it.

**Test.** None.
