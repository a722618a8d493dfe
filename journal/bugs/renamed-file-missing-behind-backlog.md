# A renamed file was missing while its rename was unread

**Found by.** The promise checker, in the long plan: P4, for 11 s on a restarted device.

**Symptom.** A file was renamed, and its old name used again. A returning device replaced it with the new file, and had it
under the new name only later.

**Cause.** The newest saves precede the backlog, and the rename can also be on unreachable servers. The new file's record shows only that the old
file has left its name. One name cannot show both files, so every timeout chose which promise to break.

| Attempt | Result |
|---|---|
| Wait 5 s, and later 30 s | The renamed file vanished behind a longer backlog. |
| End the wait when nothing loads | On a slow link the last reads time out and are repeated. |
| Count the 30 s from the last first attempt to load a segment | The new file waited for the whole backlog (P5), and the renamed one still vanished if its rename was unreadable (I5). |
| **No timeout; the new file appears as an incoming copy after 3 s** | Both are visible. It is the hold of an open document, so the timer and the query of the log are deleted. |

**Cost.** If the old file was deleted, it stays until that delete arrives, as any deleted file does. A new *directory* with its name has no incoming
copy, and is only listed until then. `status` reports the path.

**Test.** `InstallOrderScenarioTest#renamedFileAndItsSuccessorAreVisible*` failed before the fix. `renamedFileStaysVisible*` there and in `RenameLossScenarioTest` cover a backlog.
