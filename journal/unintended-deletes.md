# Absences that are no deletes

A file can vanish without its user meaning to delete it for everyone. The first [rules](reconciler.md#deletes) used fixed times and
rates. On real processes, commit 4826311 still published deletes for a move into an unreadable directory or one with a Latin-1 name,
for files that a mistyped `include` had kept, and for 38 of 40 files when the root was removed at 2.5 files a second.

## Moves into a blocked directory

| Option | Result |
|---|---|
| Hold the deletes within 10 s of the path's first appearance | The first design. It missed every later move, and held unrelated deletes. |
| Hold every delete | One `lost+found` would stop them for ever. |
| Hold what the watcher reports as moved away | A move to the trash looks the same, and a stopped daemon gets no events. |
| Compare the directory's change time before each batch of deletes | Chosen. It needs no access to the directory. |

A change opens a period, which closes when the scans have found every earlier removal. A fixed length would be too short for a
scan of 2 million files. The periods are stored separately, because a device that is offline for a week has unrelated deletes between them.

A move into a subdirectory of the blocked directory changes nothing that the daemon may read. Unless that subdirectory still has a
watch, the move equals one out of the folder.

The simulated cases all passed while the Latin-1 name still failed on a real kernel. Its event has a replacement character, so the scan of that
path found nothing, and the name stayed unlisted until the next full scan. Such an event now lists the directory.

## Files outside the selection or under a rule

Replaced filters were kept in memory until their time was examined, so a restart forgot them. Storing them would still have missed a
directory that was unreadable during that examination. Each row now records whether its file was last present in scope. The
sweep that follows a change of the rules sets that mark, and only a read at a synced path clears it. This costs two writes of each affected row.

## A new file that is spooled and removed

The spool published the save, and the rules for selections and write access then dropped its delete, so the file appeared
everywhere. Discarding the save could lose the only copy. Those rules protect other people's files, and this file is nobody
else's. Its row says so until the file is read again, and its delete follows the save into the history.

The same cannot work for an edit of a shared file that is then removed without write access, since its delete is not published. The edit
used to replace everybody's version at the next grant. It now moves to `.flette/discarded`.

## Removal of the root at a low rate

| Option | Result |
|---|---|
| Delay every delete by 30 s | Every `wait` after a delete takes that long, and a slower tool still passes. |
| Undo recent deletes when the marker vanishes | A delete before unplugging a disk would return. |
| Scale the timeout with the last gap | A script that awaits each delete feeds the timeout back into its gaps, up to the limit. |
| Scale it only with gaps in which deletes were still held, with file sizes, and once after two longer gaps | Chosen. |

Only the last one was built. New files and saves end a series, and conflict copies do not count. Without the saves, the promise checker's users never published a delete. With gaps above 1 s, the first two small files cannot be
told from ordinary deletes: 2 of 120 were deleted at one per 5 s, and none at one per 0.9 s. The delay was later [bounded](bugs/steady-deletes.md).
