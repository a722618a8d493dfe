# A directory that survived a delete vanished with its last file

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A new file keeps its directory against a concurrent delete. When a user later deleted or moved that file, the empty directory went too.

**Cause.** The directory's version is deleted. Only its children imply it.

**Fix.** A device publishes such a directory again when its user removes a child. A device that merges `rm -r` before it finds an offline delete
of one file has the same rows, but that file's version is no longer live, so it publishes nothing. Neither does a path that a rename has vacated.

**Cost.** That delete waits for the directory's commit. If it meets an `rm -r` whose first segments are merged, an empty directory stays.
If the file has spooled saves, the directory still goes. It also went below a reused name, until the search for a vacancy stopped at the
nearest live directory (`RenameLossScenarioTest#survivingDirectory*`).

**Test.** `SurvivingDirectoryScenarioTest`, `surviving_directory_vanishes.py`.
