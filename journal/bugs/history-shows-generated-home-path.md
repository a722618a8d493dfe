# The history listed a version under a generated name

**Found by.** The promise checker's plan with lost indexes, on `7450191b` with the change of `111b78cb`: two versions at paths such as `shared/directory-1/ec584bc7165ebeed`. Their bytes were right.

**Cause.** A checkpoint has no source path of a KEEP. If the kept version's SAVE was gone too, the history used the node's home path. A node that is
created where another has moved away has a random home, which no user has seen.

**Fix.** For such a node, the history uses the KEEP's own path.

**Regression** (U34), seen by the promise checker. Without a source path, that KEEP was listed as a choice: the expired version once more, under the renamer's name.
A checkpoint's KEEP without a source path is now omitted if it has a guard or a later link than its version's SAVE. A choice in a renamed file whose SAVE is gone is omitted too; its version is still listed.

**Cost.** Not measured.

**Tests.** `PathChangeTest`; `HistoryLookupScenarioTest#renameFromBeforeTheRetention*`.
