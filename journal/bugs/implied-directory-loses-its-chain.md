# The index was damaged by an implied directory with sources

**Found by.** Simulator seed 50914 on d4de4b3c.

**Symptom.** A directory that had been made from others was deleted, and a concurrent save below it survived. At the next start, every device reported a damaged index: "chain 8 is missing".

**Cause.** The row of an implied directory stored the number of its position's chain. That chain has the node's own `sources`, not those of its children's votes, so nothing referenced it and the flush deleted it.
The random test of the projection gave sources only to files.

**Fix.** The row stores the parent's number and the link, as a record does.

**Test.** `IncrementalProjectionTest`, whose directories now have sources. All its 60 seeds fail without the fix.
