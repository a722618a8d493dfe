# A deleted directory made its successor owner-only in a large restore

**Found by** `RestoreModelTest`, seed 2105.

**Symptom.** An output of several pages gave a directory mode 0700. An earlier, deleted directory of that name had had that mode.

**Cause.** `PartialTree` supplies each ancestor whose records are on another page. It also supplied those that only replaced records name, and directories at one path share their permissions.

**Fix.** It supplies only the ancestors of live records.

**Cost.** Not measured.

**Test.** That seed, in `#outputsOfTheGridAndOfABackupEqualTheRecordedTree`. A shorter scenario did not show the bug.
