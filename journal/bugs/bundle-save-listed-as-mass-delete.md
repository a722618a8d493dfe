# `flette changes` listed the save of a bundle as a mass delete

**Found by.** An independent tester (a model), as a lead.

**Symptom.** An application replaced a directory of over 100 files by a changed copy. The listing had a row `mass deleted`, although no file was missing.

**Cause.** Each replaced file is a delete and a creation. A single row omits the delete of a path that exists, but a burst counted every delete.

**Fix.** A delete whose action puts another file at its path joins no burst.

**Cost.** One set of paths per listed segment. Derived from the code.

**Test.** `ChangeListingScenarioTest#directoryThatReplacesAnother*`.
