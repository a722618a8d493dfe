# A file that replaces a directory and is deleted returns

**Found by.** The simulator, in seed 63674 of d659c3eb.

**Symptom.** A file replaces a directory and is deleted within 1 s, while a colleague renames their parent. The file returns.

**Cause.** In that seed's trace, its delayed copy is published, and its delete settles again. The rename meanwhile installs the version as a conflict copy, and the delete is never published.

**Fix.** Open. [42 scenarios](../tree-model.md#attempts-at-the-remaining-returns) did not reproduce it.

**Test.** None but the seed, on its own commit.
