# The queued save of a deleted, ignored file was published

**Found by.** The simulator, with seed 12809 (`NO_LEAK`).

**Symptom.** An offline device spooled a new file before it applied its rule; in the seed, a read error delayed the rule. The user deleted the file and
then `.fletteignore`. On its return the device published the spooled save.

**Cause.** The spooled save of an ignored file was dropped only when the folder was writable. A rule that is lost withholds the paths
that a scan finds, and this one was no longer on the disk.

**Fix.** The saves of a new file move to `.flette/discarded` as soon as it is found absent at an ignored path.

**Cost.** They are not published if the rule is edited away before the device returns.

**Test.** `UncoveredFileScenarioTest#spooledSaveOfADeletedIgnoredFileIsNeverPublished`.
