# A published file was withheld after a rebuild

**Symptom.** A file was ignored while a restored device rebuilt its index. Its rule ended during an absence beyond the retention. The file was withheld, and so never updated.

**Cause.** [A rule that ends for an unknown reason](restore-hidden-by-merge-order.md) withholds the files that the grid lacks, and "no row" was taken for that. A rebuild gives ignored files no rows.

**Fix.** Before the rule is lifted, `RecordedIgnoredFiles` hashes the withheld paths that the previous index had recorded. It releases those with their published content, and narrows a directory to its other entries.
A record of the path alone is not enough: it would publish an edit that was made while the file was ignored.

**Test.** `ChangeDuringRebuildScenarioTest#publishedFile*` and `#endedRule*`.
