# `publish --merge` sent another home's offline changes unchecked

**Found by.** An independent tester (a model), as a lead from the code, and later [with a purge](unsent-purge-deletes-reopened-folder.md).

**Symptom.** The file was the `membership` of another administrator home. Its offline changes took effect without the check against the newest membership, so an outdated one could displace a folder, a grant or a server.

**Cause.** Only a second file of that home says which statements are offline. The merge took all of them for published ones.

**Fix.** The file supplies only the servers' addresses and keys. The statements come from those servers.

**Option.** Reading the second file beside it. The manual tells the user to copy `membership` alone.

**Cost.** From the code: one of the file's servers must answer at its listed address. Otherwise the command fails, and [keeps only what a change of address needs](merge-cannot-reach-moved-servers.md).

**Tests.** `AdminCommandTest#mergeAdoptsNoOfflineChange*`; `regressions/load/merge_sends_unchecked_change.py`.
