# A sync wait missed a save on an added server

Found by an independent tester (a model).

**How it showed.** 3 of 12 servers were cut off, and a server was added to the other 9. A device with the 3 was `synced` without an acknowledged save.

**Cause.** The 3 cannot know of the new server, and are a quorum of the old grid. Nothing tells them from stopped servers.

**Fix.** `approve` refuses to add a server while a quorum is unreachable. A barrier needs at least 3 answers, so that a grid of 10 can still
grow beside 1 or 2 dead servers. A barrier also uses the largest grid size that an answer names.

**Open.** Stopped servers and cut-off ones leave the administrator the same evidence, and only the first may be outvoted.
`--force`, `--offline` and `--replace` take the word of the administrator that the unreachable servers are stopped.

**Cost.** With 3 or more dead servers in a small grid, adding one needs `--force`. A sync wait no longer ends with 1 or 2 servers.

**Test.** `regressions/load/sync_wait_after_added_server.py`. The forced case is [undecidable](../undecidable-cases.md#servers).
