# A join into an empty directory showed queued changes

**Cause.** A new directory is listed while its files are installed. A file that arrived between the listing and its comparison with the index looked deleted, and counted
as queued until a read found it.

**Fix.** A running scan knows which paths were installed since it began. Their absence only causes another look.

**Test.** `EmptyJoinScenarioTest.joinIntoAnEmptyDirectoryQueuesNothing`. It needs slow workers; with the default delays the old code passed.
