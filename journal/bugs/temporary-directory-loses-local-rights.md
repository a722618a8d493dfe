# A directory with a temporary name lost its local rights when it replaced another

**Found by.** An independent tester (a model), on real processes.

**Symptom.** `Public.new` had mode 0750 on one device. Its creator ran `rm -r Public; mv Public.new Public`, and `Public` kept 0755 there.

**Cause.** The name made the rename a save of a bundle, which records no relation between the directories.

**Fix.** A directory that was published over 1 s before the rename is no save, since another device may have restricted it. It replaces the target as any other does.

**Failed attempts and wrong guesses.** An attribute record that adds the source to the existing directory was rejected by reading: a node's sources count only if all its records have them.

**Cost.** A slow save of a bundle through such a name is a delete and a new directory. A concurrent edit survives as before, but no longer follows it through a concurrent rename.

**Tests.** `RenamedAccessScenarioTest.directoryWithATemporaryNameKeepsItsOwnRights`; `replacing_new_directory_loses_access.py`.
