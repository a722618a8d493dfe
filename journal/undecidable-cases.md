# Cases that no design can decide

A case belongs here only if a test shows two user histories that leave the same evidence and need different outcomes, or that no reachable
server has the data. The item numbers are those of [open-violations.md](open-violations.md).

`UndecidableCaseScenarioTest` runs both histories from one seed. It requires equal metadata, and an equal digest of all events, frames and disk operations. That
shows only what the daemon observed. Most pairs therefore make the same system calls at the same times, so that no other observer could do better; the tables name
the exceptions. The test also requires that every version which either history needs can be restored.

**The outcome is not always a conflict.** Where one history is an ordinary save or delete, P2 and P4 fix its outcome, and the other history's version is kept only in the
history, for the retention. The column "Kept" says which.

Four items had been called unavoidable and were not. E1 can wait for a reboot, E8 can keep the restriction, G2 can withhold the file, and I1 can fail the wait.
In each, the evidence was ambiguous, but one answer was safe for both histories.

The sections below are the original arguments. The [review](#review) refuted seven of them, and a [second review](#second-review) judged their successors.

## Documents

| Item | Gets its outcome | Same evidence | Kept | Where to attack |
|---|---|---|---|---|
| E2 | A user has read a file, knows that a newer version has arrived, and exports over it. | An editor saves its stale buffer. | History | Linux shows that nobody read the new version. Treating every type as lockless would flag both, but "seen" means "in the working copy", so `echo text > file` would break P2. |
| E2 | The editor reloads, and saves. | A preview reads, and the editor saves its stale buffer. | History | A privileged fanotify names the reader. An editor that reads the file to compare it, and then keeps its buffer, defeats that too. |
| E2, E4 | The same where reads are not reported, with or without a gap in the lock file. | No reload. | History | The calls differ by one read. Access times can be disabled or late, and any scanner sets them. A longer hold only moves the boundary, and P5 ends it at 60 s. |
| E3 | A user deletes a document, and later saves another under its name. | A save removes the file, and writes it a minute later. | History | Reviving the unread version as a conflict would undo a deliberate delete. |
| E9 | A backup reads a hard link outside the folder, and the editor saves its stale buffer. | The editor reloads through that link. | Conflict | A watch on the inode sees both reads alike. `read_through_outside_hard_link.py` runs both, since the simulator has no hard links. |
| G3 | A scanner finds its name free after the eviction, and writes another scan. | An editor saves again. | Conflict | Never evicting would decide it, and end selective sync. |

## Renames

| Item | Gets its outcome | Same evidence | Kept | Where to attack |
|---|---|---|---|---|
| E5 | An application saves through a temporary file, and the save must follow a colleague's rename. | A user replaces the file by an unrelated one. | History | A source that was complete over 1 s earlier [keeps both files](bugs/replacement-removes-renamed-version.md). |
| G4 | An application saves a bundle: `mv B B.old`, and the same names again. Excluded files must stay, or removing `B.old` takes them out of the document. | A user archives a project, and copies a template to its name. | All files | Only the names' meaning differs. |
| E15 | An application deletes a bundle and writes all its files again. The save must follow a colleague's rename. | A user deletes a directory, and creates another with all the same file names. The colleague's renamed files should survive. | Both directories | The second history [gets its outcome now](bugs/replacement-removes-renamed-version.md), so a save's predecessor stays at the new name. |
| E6 | With the daemon stopped, on FAT, a user deletes a directory's files and adds another. | The user deletes the directory, and creates it again. | Both directories | The second history gets its outcome now. The calls differ, but no event or inode number shows it. Windows has also passed the birth time to the reused name; another one [is recognized](bugs/replaced-directory-without-inodes.md). |
| U41 | `mv D E` of an empty directory. A colleague's new `D/n` must follow. | `rmdir D; mkdir E` within the clock tick in which `D` was created. | Both files, in `E` | `E` gets the inode number and the birth time of `D`. A tick is at most 4 ms on ext4. [Refuted](#third-review). |
| A12 | Under 0.1.0 a file is deleted, and another created with its name. A colleague's rename keeps the first. | It is edited, which gave it a new ID in that release. | Both files | Only a checkpoint makes them equal: `rename_against_edit_before_upgrade.py checkpoint`, with and without `recreated`. That script compares the outcomes, not the checkpoints. |

## Restores

Waiting decides none of these: the histories are equal to their end, including the later restore or removal. Holding back every slow series of changes for a confirmation would
withhold ordinary work.

| Item | Gets its outcome | Same evidence | Kept | Where to attack |
|---|---|---|---|---|
| F1 | A user copies an old file back, to undo an edit. | A restore that omits `.flette`. | History | A conflict whenever old bytes return would break P2 for every undo. |
| F2 | A user deletes a file, and later restores a backup. | `rsync --delete-before`. | History | The backup lacks the file in both. |
| F3 | A program truncates a file that it keeps open, and a restore follows. | A restore stalls inside that file. | History | Waiting for the close would never publish a database or a log. |
| F4 | A user deletes files one by one, and then removes the root. | A slow `rm -r` or move of the root that reaches `.flette` last. | History | Undoing the deletes once the marker vanishes would revive deliberately deleted files. [Earlier attempts](bugs/slow-root-removal.md). |
| F5 | A restore omits a directory's files, and the user creates another directory. | After a whole restore, the user renames the directory and rewrites its files. | Both directories | A restore gives new inodes, so only content links the two. Taking equal names for a rename would overwrite files on every device. |
| F5 | A user extracts `D` from the backup as `E`, restores `D` too, and edits `D/a`. A colleague's edit must conflict with it. | After a whole restore: `mv D E`, and a new `D/a`. The colleague's edit should move to `E/a`. | Both directories, and a conflict | `E` is older than `D` in both, so inodes and times are equal. Files that `D` lacks prove nothing (F9). Taking it for a rename would move the colleague's edit into a mere copy, with no conflict. |
| F9 | A restore omits a file. | After a whole restore, and before the start, the user deletes it. | The file | A time of the directory could show a later change, but not which. |

## The writer probe

E10 is the price of deciding another pair: a finished save, which must be published, and a paused one, which must not. If the writer is another user's or not dumpable,
`/proc` does not list it, and if it predates the watch, inotify has no event. Only a lease differs, and a lease fails a concurrent `open(O_WRONLY | O_NONBLOCK)`.
`writer_probe_needs_lease.py` shows these facts. The failed open is reported to its caller and loses nothing. Fewer probes would make it rarer, but not impossible; an
unprivileged probe without a side effect would refute this.

## Replaced files

E1. On a network drive, another machine holds an idle handle to one replaced version, or to none. No call of this client differs: an NFSv3 server does not know its open files, and an SMB server
lists them only to administrators. A colleague then saves more versions than the disk holds. The first history needs that version kept, and it can be any of them. The second needs one deleted, or the
last save never arrives (P5), and other programs' saves fail on the full disk (E17). `RetainedFileLimitScenarioTest#handleOfAnotherMachineEqualsNoHandle` requires equal digests.

Every version that exists at the delete is kept; only a later write through that handle is not. NFS fails it with `ESTALE`. Larger limits only move the boundary.
The same holds for a system account's handle on this machine, except on macOS and NFS, where [an unlink shows it](bugs/hidden-handle-after-many-installs.md).

## Servers

I2. A device reaches 3 of 12 servers. In one history the other 9 accept no save, so the device is in sync. In the other, an administrator has forced a tenth server into them.
No frame crosses the partition, and the 3 have the same membership in both. The save arrives when the link returns.

Failing the wait, as for I1, would fail it whenever a server is down that could have been replaced, although nobody had forced anything. Refusing `--force` would leave a grid with
3 destroyed servers unable to write for good. `approve` refuses by default, so only a wrong statement by the administrator leads here.

I3. Three servers that were down during a rename have the same state as without it. A reader that reaches only those gets the file under its old name, and the new name when others return.

A3. A device stops while it publishes a large rename, which is not yet acknowledged. The rest exists only on that device, as if it had been offline, so a colleague's delete of the
directory takes effect until it returns. All files then have the new name. One record that protects the whole tree would shorten the window, but not remove it.

## Directory renames against deletes

These were written after the first review. `DirectoryRenameRaceTest` runs both histories of a row and requires equal checkpoints, with equal knowledge.
After the retention, that is all that the servers have. A log must project like its checkpoint, so the outcome cannot differ earlier either.

| Item | First history | Second history | Outcome |
|---|---|---|---|
| A28 | `mv D F`, `rm -r D` and `rm D/a` should leave `F/b`. | With `rm D/b` instead, they should leave `F/a`. | Both files survive. |
| B1 | `D` is implied, and `rm D/n` should win against `mv D F`. | One user creates and deletes `D/t`, and another runs `rm -r D`, which must lose. | `F/n` survives. |
| A3 | The renamer stops after the KEEP of `a`. Its `b` should survive `rm -r D`. | The renamer has never had `b`, which must stay deleted. | Each file with a stored KEEP survives, and the rest when the renamer returns. |

**Where to attack A28 and B1.** A live record per deleted file would decide both, but without a bound. One that expires with the retention would keep every deleted file in
checkpoints until then, and only move the case to a renamer who is absent for longer. A delete could also replace the KEEPs that it has merged and not installed. Then its effect
would depend on the order of arrival, and the first deletes of an `rm -r` would remove renamed files.

**A3 and its review.** The review asks for all files or none. All is impossible, as the pair shows, so its fix gives none: 0 of 2,500 files in place of 108. That hides versions
which the servers have and a user has kept, permanently if the renamer never returns. One KEEP whose servers are down would also hide all others. The fix was therefore not built.
Its merit is that an empty directory is not mistaken for a complete one; an interrupted import has no such guarantee either.

## Review

A model that wrote none of the code tried to refute each argument. An argument is upheld if the evidence is equal, and the product either keeps every version and
restriction in the working copies, or could do so only by breaking a promise for an ordinary save or delete.

The equal digests prove little. Six of the 14 pairs pass one action twice, and the digest omits whatever the daemon does not ask for.

| Refuted | Why | Fix |
|---|---|---|
| A3 | Both tests crash the renamer before its first commit is stored: the history had 0 moves. A slightly later crash left 256, and after the delete others showed **108 of 2,500 files**. That differs from an offline renamer, and the servers know it. | Enable the KEEPs only once the rename's last segment is known. A crash before it then does equal an offline rename. |
| E2 | For a type outside `lockless_types`, Linux shows that the old version was read and the new one was not. The product already flags exactly this history for `.psd`, so P2 is no obstacle. The safe outcome is only an option. | Track reads for all types. It costs a second watch per directory, and a conflict when a program overwrites a version that nobody opened. The preview pair is upheld. |
| E2, E4 without read events | The histories differ by a read, and neither the test nor the daemon examines the access time. A scanner only reduces this to the preview pair. Not run on macOS or Windows, so this is the weakest refutation. | Where a volume records access times, an unchanged one proves that the installed version is unread. |
| E5 | The test's source is always new and local. An hour-old `survey.jpeg` **by another device** also counts as a temporary file, and the colleague's renamed file is lost. | Keep both files if this device did not write the source. The pair with a new source is upheld. |
| E6 | The directory's birth time differs, also in the simulator, and `FileSystem.readBirthNanos` exists. The test uses the Windows profile, where NTFS also has file IDs. | A later birth time or another ID means a new directory. An equal one proves nothing, since Windows can pass it to a reused name. |
| E15 | The evidence is equal, but the product takes the outcome that removes `E/b`. The other one splits no bundle: the application has rewritten all of `D`, and `E` has all of its predecessor. | Take the directory for a new one, at least if a former file is missing. |
| G4 | The path is undecidable, but the outcome widens access. With an owner-only `D`, `D/Scans/a` had no owner-only ancestor afterwards on a third device. | Keep the restriction on a directory in which excluded files stay. |

| Upheld | Attempt |
|---|---|
| E3 | Keeping the mark of the unread version would allow a conflict after any gap. But the delete is acknowledged by then, and the version would return by itself. |
| E9, G3 | The outcome is a conflict, which keeps both versions. |
| E10 | Counting inotify opens fails because equal events merge. `execve` reports a writer, but blocks writers too. Without any probe, half-written files are published. |
| F1, F2, F3 | Old times and old bytes also result from a deliberate undo. Any finite delay only moves the boundary. |
| F4 | The same. With gaps of 3 s, a removal that took 18 s deleted 2 of 6 files; the manual had promised none within 30 s, and is corrected. |
| I2 | Requiring a majority would fail the wait on every grid that has lost most servers. |
| I3 | No reachable server has the rename. |
| A12 with a checkpoint | Consecutive dots would prove an edit, but one unrelated record in between makes the histories equal. The script does not show that. |

## Second review

Another model that wrote none of the code tried to refute the later arguments, by reading them and their tests. The standard is that of the first review.

| Upheld | Attempt, and why it fails |
|---|---|
| A3 | The pair is equal only as a checkpoint. In the log, the segment's context shows whether the renamer had `b`, so one record could protect the whole tree. But if the delete was collected before the rename, no server has `b`, so that only narrows the case. The rename is unacknowledged, and the deleter had seen each file, so P4 and P6 hold. "All or none" keeps fewer versions, so the first review's demand is withdrawn. |
| A12 with a checkpoint | The script compared only outcomes, which was not enough. `LegacyRecordsTest#editInFormat1*` now requires equal checkpoints. Release 0.1.0 has written no more evidence, and both files stay. |
| A28 | A flag could tell `rm D/a` from a part of `rm -r D`, but it would have to outlive the REMOVE for any absence. And a slow `rm -r` is a series of single deletes. Every version is kept. |
| B1 | The directory needs a live record that its delete replaces. Publishing one when a merge implies it breaks I10, and leaves the time before that record. A SAVE of the directory with each file would enable the guards at every save. Every version is kept. |
| E2, E4 | The first review wanted reads tracked for all types. But P2 counts a version in the working copy as seen unless the document is open, and `cat` followed by a later `echo` makes the same calls as an editor. The process's identity would not help: an exporter can run for as long. Types that only lockless editors write, such as `.kra`, belong in the default list; that moves the boundary only. |
| E15 | The calls are equal, and the contents are opaque. Keeping both directories would leave the predecessor of every saved bundle at the new name. The user had seen and deleted each replaced version. |
| F5 | The test changes all files, and the claim is about most. But an unchanged minority can be a copy from a template, and equal names prove nothing. Both directories stay. |
| F9 | A directory's new modification time suggests a delete, but an interrupted restore leaves one too. I7 then requires that the file returns. |
| I4, for names that exceed the link | 9,000 names of 120 random bytes are 1.08 MB after any compression, and 60 s at 16 KiB/s carry 0.98 MB. That excuses 66 s of the measured 160 s, and none of I4's other cases. |

| Still open | Why | Fix |
|---|---|---|
| E2 and E4, where the access time [is not used](stale-saves.md#what-stays-undecidable) | No argument covers a restart, a rename or the 513th document. The access time is still on the disk. | Store the unread versions in the index, move them with their rows, and probe them before the first scan. Only a save by rename while the daemon is stopped destroys the evidence. |

**`LegacyKeeps` is acceptable as a step of the migration.** It breaks the rule that a merge causes no publication, but only once, for renames that a user made, and from a table that
only the migration fills. Its KEEPs have an empty base, so they replace nothing, and repeating one is harmless. Without it a renamed file is lost. Its cost is that every device that had the renamed version may publish a KEEP, not only the renamer. One of those can undo a concurrent delete of the revived file.

## Third review

A third model that wrote none of the code read the remaining arguments and their tests. Nothing was run on a network drive, macOS or Windows.

| Refuted | Why | Fix |
|---|---|---|
| E1, for a system account of this machine on NFS | The argument says that the client's rename to `.nfsXXXX` comes too late. It applies to a name, not to the inode, so a second hard link keeps the file. This follows from the NFS client's design, and was not run. | Link the file, and unlink the name that was opened. While a `.nfsXXXX` entry has its inode, the file is open. [Built since](bugs/hidden-handle-after-many-installs.md). |
| U22, a rename and a stale save while the daemon runs | The test stops the daemon. A running one gets the rename's events, even if it handles them after the save, so the histories differ. | Move the unread version's row with the event. [Built since](bugs/stale-save-before-capture.md). |
| U21, on a Mac's volume without hard links | No test has this pair. A descriptor with `O_EVTONLY` does not count as a use of the file, so it should let the daemon examine the file after its `delete`. That was not run. | Keep such a descriptor across the `delete`. [Built since](bugs/hidden-handle-after-many-installs.md). |
| U41 | On ext4, `rmdir D; mkdir E` gave the same inode number with another generation, which `FS_IOC_GETVERSION` reports to any user. | Record the generation, or let a staged directory's tick pass before its install. |
| U24, a kill inside the daemon's own read under Wine | A durable intent before the read would decide it. Wine is only a test environment, so this matters only if real Windows also ignores `SetFileTime`. | Run the contract on Windows. |

| Upheld | Attempt, and why it fails |
|---|---|
| E1, for another machine | An SMB oplock or an NFSv4 delegation proves that no other client has the file open. But a server may refuse both for any reason, and NFSv3 has neither, so they only narrow the case. The test overfills the disk, whereas the product deletes at a tenth of the free space; a larger limit moves the boundary, and takes the space from other programs' saves. |
| A23 | The earlier release has covered the location's dot in both histories, so neither the checkpoint nor the renamer's index differs. Publishing the file again would undo an ordinary delete after any long absence. The file is [withheld](bugs/collected-rename-at-upgrade.md) in both. The test builds both checkpoints with today's model, not with that release. |
| F14 | The daemon has listed the file, so this is not literally F9's pair. But `tar` unlinks a file before it writes it, and an interruption there makes the same calls as a delete. The file is kept. No test has that second pair. |
| F5, with a reused path | A rename sets the directory's change time, but so does restoring its modification time, and both precede the birth of `D`. Every version is kept, with a conflict. |
| E2 and E4, the three pairs that end in a conflict | The parent's modification time shows that a lock file came and went, but so does an export through a temporary file. A poll before the save would decide the other two, and no poll can precede every save. Both versions are kept. |
| U22, a first lock file during a stop | The directory's time does not name the lock file. A conflict would break P2 for "Save As" over a file that nobody has opened since the start. It is the weakest of these: that cost is small, and the product accepts it for a document whose lock file it has seen. |
| U22, a rename and a stale save during a stop | Both histories unlink the installed inode once, and create another. Nothing links the two names, so a conflict would have to undo every delete of an unread file. |
