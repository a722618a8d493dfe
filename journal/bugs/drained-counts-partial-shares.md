# `drained` added up the halves of a share

Found by the model test `RedundancyReportTest`, seed 910136.

**How it showed.** During a repair, a server was `drained` although only 9 others had the whole share of a version in the base. One more had its first half, and several its second.

**Cause.** The check of a checkpoint counted the holders of each byte. A reader needs the whole share of a chunk from each of 3 servers.

**Fix.** A server confirms only the listed ranges that it has whole.

**Cost.** Not measured.

**Test.** That seed, which the test always runs.
