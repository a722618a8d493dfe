# A file that was ignored during a rebuild lost its base

Found by the simulator. After its rule was removed, it was withheld or in conflict with its successor.

**Cause.** The rebuild discarded the records of `shown-v1` although ignored paths were still unmatched.

**Fix.** They stay in memory while any path is unmatched. A restart still loses them: the rewritten log cannot keep only these
records, because it stores hashes of paths.

**Test.** `RecoveryRaceScenarioTest.fileThatWasIgnoredDuringARebuildKeepsItsBase`. Its variant with a restart is an expected
failure.
