# A matched file was not durable if it was renamed before its sync

**Found.** By reading the code. A scenario then showed a truncated file published as an edit after a power loss.

**Cause.** A sync skips a path that no longer exists. The rebuild gave the file a base all the same.

**Fix.** `CaptureReader` checks after the sync that each hashed file is still there, and otherwise reads it again.

**Test.** `HashedFileSyncScenarioTest`. A directory that is renamed away and back between the sync and that check is not noticed.
