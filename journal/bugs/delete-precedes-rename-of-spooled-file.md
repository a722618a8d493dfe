# A renamed file with a spooled save is deleted before its new name

**Found by** the simulator.

**Symptom.** On a full grid, an application saves a file through a temporary file. The daemon stops, and the user renames the file. After
the start other devices delete the old name, but get the new one only when the grid has space.

Likewise, if a file was renamed offline and another one was saved under its old name and moved away, a restart made that save a
version of the renamed file.

**Cause.** The old name's last inode number was only in memory, and its row had that of the published version. So nothing related the
two names, and the rejected save was withdrawn like that of a deleted file.

**Fix.** The inode number of a vanished file comes from its newest spooled save. No cost.

**Test.** `RenamedSpooledFileScenarioTest`.
