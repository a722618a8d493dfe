# `restore --output` replaces an evicted file

**Found by.** An independent tester (a model), with `output_replaces_evicted_file.py`. 045537e3 has it too.

**Symptom.** An output in a working copy with files on demand has the path of an evicted file. The command exits with 0, and the older content replaces the current
version on every device, with no conflict. At the path of a file that was never fetched, it makes a conflict.

**Cause.** `OutputDestination.requireAbsent` asks only the disk. The daemon then takes the output for a save of the evicted version (`EvictedRows`).

**Fix.** The daemon refuses an output at a path that a joined folder has, on this device or not. `backup restore` runs without a daemon, and cannot know that.

**Cost.** Not measured.

**Test.** `output_replaces_evicted_file.py`.
