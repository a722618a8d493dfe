# Stale saves where no event reports a read

An editor loads a document, a colleague's version is installed, and the editor saves its old buffer. On Linux, [read events](open-files.md) show that. On macOS and
Windows the save replaced the colleague's version with no conflict. That had been called undecidable, and a [review](undecidable-cases.md#review) pointed to the access time.

## Design

A save is a conflict only on two facts: the document was open, and no process has read the installed version. It was open if its lock file has returned, or if
it has one of the `lockless_types` and its predecessor was read.

| Problem | Solution |
|---|---|
| APFS and NTFS skip most updates of the access time. | A staged file gets one that is 2 hours before its modification time. Exactly that value means unread, also after a restart. |
| A volume may record no reads, so that every reload would conflict. | The first probe reads a scratch file, and checks its access time. |
| A save by rename deletes the inode with the evidence, perhaps while the daemon is stopped. | A hard link in `.flette/unread` keeps it. It is made before the swap, so the recovery of an intent finds it. |
| A restart or a rename separates the install from the save. | The index has a row by content hash and path. A row that gets the same file at another path takes it over. |
| The daemon reads the file after a rename, a `chmod` or a racy install. | Such reads keep the access time: by `setiopolicy_np` on macOS, and by `SetFileTime` on the handle on Windows. |
| A restart falls into the gap of a lock file. | The index has the documents that have had one since the boot, on Linux too. |
| An append needs no read. | A save that starts with the installed bytes is ordinary. |

A poll of 512 rows every 10 s removes the links of files that have been read. Polling alone was rejected: a reload and a save between two polls would conflict. So was resetting
the access time after the daemon's own read: an editor that reloads on the same event would conflict. The first version kept a descriptor on macOS, which leaves the link count at 1,
but [ends with the process](bugs/unread-version-forgotten.md) and needs a limit.

## Access times for all types

The first design flagged any save over an unread version whose predecessor had been read, on Linux too. It was dropped before it ran. P2 defines "seen" as "in the working
copy", and narrows that only for open documents. A backup or a virus scanner reads every file, so nearly every `echo text > file` and every repeated export over a colleague's version would conflict.

## What stays undecidable

| Ordinary save, which P2 requires to replace | Stale save with the same evidence | Test in `UndecidableCaseScenarioTest` |
|---|---|---|
| A program reads `notes.txt` and exits. Later a script overwrites the next version. | An editor reads it, and later saves its buffer. | `staleSaveEqualsAnExport*` |
| The editor reloads. | A preview reads the new version. | `previewEquals*` |
| The editor reloads, on a volume without access times. | It does not. | `*WithoutAccessTimes` |
| Another drawing has lock files during two stops, and a script overwrites `a.dwg` in the second. | They are those of `a.dwg`, whose editor saves its buffer. | `lockFilesDuringTwoStops*` |
| During a stop, `a.psd` is deleted and `b.psd` created. | It is renamed, and the stale buffer replaces `b.psd`. | `renameAndStaleSave*` |

The replaced version stays in the history. Only the identity of the processes differs in the first two, and no unprivileged interface reports it. `lockless_types` is the user's statement
that a type's readers are editors.

In five more cases the evidence existed and is gone. The save is a conflict, which keeps both versions.

| Stale save | Ordinary save with the same evidence | Test in `UndecidableCaseScenarioTest` |
|---|---|---|
| By rename, on a volume without hard links | The same after a reload since the last poll | `*WithoutHardLinks` |
| In place, and an indexer reads the result before the daemon | The same after a reload since the last poll | `staleSaveInPlace*` |
| On macOS and Windows, the lock file returns between the save and its capture. | An export, and then an open | None; `UnobservedSavesTest` has the oracle's rule |
| During a stop, `a.dwg` is loaded and its first lock file vanishes. The lock returns with the save. | Another drawing is edited in that stop, and "Save As" overwrites the next version. | `firstLockFile*` |
| The lock file returns and vanishes while the daemon is stopped. | A script's export in that period | `saveUnderALockFile*` |

`StaleSaveScenarioTest` runs on the simulated disks, and the link's contract on Linux with the macOS code. Nothing has run on macOS or Windows, so neither have the two calls that keep the access time. If a mapping or a clone
sets no access time there, such a reload gives a needless conflict.
