# A lost index published formerly ignored files

**Found.** By reading the code. In a scenario, a device whose index was lost while its ignore file was deleted published its ignored files.

**Cause.** The withheld paths and the rules that were last in force were only in the index.

**Fix.** `IgnoreStateFile` keeps a copy of those rows in `.flette/ignored-v1`, which a new index imports before its first scan.

**Cost.** One small file, written 50 ms after each change of the rules or the list. An outdated copy withholds a released path again.

**Test.** `UncoveredFileScenarioTest.lostIndexPublishesNoUncoveredFile`.
