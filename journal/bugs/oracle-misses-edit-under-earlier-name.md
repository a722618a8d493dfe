# The oracle missed an edit under an earlier name

Found by the simulator: seed 2725754 on 286e7264, as "cannot read acknowledged".

**How it showed.** One user renamed `r/e` to `d/e`. Another renamed it to `d/a.dwg`, which is a delete and a new file. A third had edited an earlier version offline,
before the directory `d` became `r`. Every device ended with that edit at `d/e`, and with the renamed content at `d/a.dwg`.

**Cause.** The oracle's. No share was missing: the writers had the same tree as the reader. It is the rule that a deleted version, which only a rename keeps, yields to a concurrent edit.
The oracle looked for that edit only under the names of the renamed version, not of its predecessors.

**Fix.** `Oracle.editsEarlierVersion` also accepts an edit of a predecessor.

**Test.** `RenameOracleTest#renameYieldsToADeleteOnlyBesideAnEditOfTheSameFile` has an accepted and a rejected history. `seed-histories.txt` requires the exact tree. The seed passes on its commit.
