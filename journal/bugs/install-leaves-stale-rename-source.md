# An install hid the next rename of its file

**Found by.** Seed 29796 on 5c8e9a4a.

**Symptom.** A file that was renamed between two installs was published as a new one, so the second version stayed at the old name.

**Cause.** On macOS the watcher reports an install as a removal. The task recorded the replaced inode as vanished, and kept it while it lived. The real removal then offered that inode as the source.

**Fix.** An install clears it.

**Test.** `CompoundRenameScenarioTest#renameBetweenTwoInstalls*`.
