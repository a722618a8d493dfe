# A deleted version appeared under a name that it never had

**Found by.** The promise checker, in the long plan: an unexplained file, for 2 s on one of 20 devices.

**Symptom.** A file was renamed, saved and deleted, while an offline device edited it under the old name. A third device, which
was behind, showed the deleted save under the old name until it had downloaded the edit.

**Cause.** The delete removes the location, so the surviving edit has the home path. A device that merged the edit first took
that for a move, and renamed its file.

**Wrong guess.** The first scenario paused the offline device, and passed. It fails if that device is cut off instead.

**Fix.** `MoveView` moves no file to its home path if neither a location nor the file's version is live. The next run
showed the symptom again, and a scenario found it at an intermediate name, so the rule holds for any path that lacks no segment.

**Cost.** The edit arrives as a new file, as it does in the other order.

**Test.** `InstallOrderScenarioTest#versionThatWasDeletedAtItsNewName*` and `#deletedVersionNeverAppears*`.
