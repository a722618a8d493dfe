# The history listed the former holders of a moved version

**Found by.** The project's own `regressions/load/full_holder_after_truncation.py`, which failed in every run.

**Symptom.** It kept the first 3 of the `servers` of a version, and the reader got nothing: rebalancing had moved the full server's share.

**Cause.** A search of the log reports the present holders, but a version in the base had those of its commit.

**Fix.** `RecentChanges` asks for the assignment of each such version's holder set. The script is unchanged.

**Cost.** One cached request per holder set, once any move has happened. A substitute for a missing server is still not listed for a version in
the base. The script's survivors no longer include the full server, since it has passed its slot on.

**Tests.** `RebalanceScenarioTest.historyListsTheNewHoldersOfAVersionInTheBase`.
