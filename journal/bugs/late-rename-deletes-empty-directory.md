# A late rename moved and deleted a colleague's empty directory

**Found by** the simulator: I10, seeds 9510 and 10544 on f8beba9a.

**How it showed.** A directory was renamed, and its old name used again before the rename was found. A colleague's empty directory was
installed there. The history then showed its move, its delete at the new name, and its creation by the wrong device.

**Cause.** `SuccessorRows` tells the new directory's rows by their change time or, for a directory, by its version's time. That precedes the install.

**Fix.** The row of an empty directory also stays if only the new directory has its name. That covers direct children only.

**Test.** `ReplacedDirectoryRowScenarioTest#lateRename*`.

**Cost.** One more listing for a rename whose old name is in use.
