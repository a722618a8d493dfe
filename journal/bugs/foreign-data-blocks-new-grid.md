# One data disk of an earlier grid keeps a new grid from starting

Found by: an independent tester (a model).

**Symptom.** After a lost grid or a leaked key, the servers get new homes, and one keeps its disk mounted at `data/` and gets its former number. All other
servers then stay `recovering`, and `wait --until synced` does not succeed. The server with the old disk is the only one that is `ready` and healthy.
Only the others' logs name it: "Importing the log of server 0 failed: device 'd000' has no write grant for folder ...". 045537e3 has this too.

**Cause.** A store is tied to a server number, but not to a grid, so `server run` accepts it. `CommitImporter.verifySegments` fails on the first foreign commit at
every attempt, and `RecoveryRule` needs the log of every reachable peer in a new grid.

**Fix.** The first start puts the grid's ID into `data/`, as the name of an empty file, and a start beside another grid's fails. A disk that only earlier releases
have used has no such file, and is not recognized. An unknown folder in the store is no evidence: the home may be a backup that predates it.

**Cost.** Not measured.

**Tests.** `GridMarkerTest`; `regressions/load/foreign_data_blocks_new_grid.py`
