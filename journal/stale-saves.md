# Stale saves where no event reports a read

An editor loads a document, a colleague's version is installed, and the editor saves its old buffer. On Linux, [read events](open-files.md) show that. On macOS and
Windows the save replaced the colleague's version with no conflict. That had been called undecidable, and a [review](undecidable-cases.md#review) pointed to the access time.

## Design

A save is a conflict only on two facts: the document was open, and no process has read the installed version. It was open if its lock file has returned, or if
it has one of the `lockless_types` and its predecessor was read. Whenever a fact is missing, the save is ordinary.

| Problem | Solution |
|---|---|
| APFS and NTFS skip most updates of the access time. | A staged file gets one that is 2 hours before its modification time. Exactly that value means unread, also after a restart. |
| A volume may record no reads, so that every reload would conflict. | The first probe reads a scratch file, and checks its access time. |
| A save by rename deletes the inode with the evidence. | A descriptor keeps it on macOS. On Windows that would block renames of its ancestors, so a hard link does. |
| The daemon's own capture is a read. | The probe precedes it. |
| Windows has no change time, so every event causes a read. The install's own event could arrive after the swap. | For such a file, events count as the install's until a cookie file shows that the watcher has caught up. |
| An append needs no read. | A save that starts with the installed bytes is ordinary. |

Polling the access time was rejected: a reload and a save between two polls would conflict. So was resetting it after the daemon's own read: an editor that
reloads on the same event would conflict. The cookie has a cost too. Until its event, as during any swap, a write that keeps the installed size and modification time is not noticed.

## Access times for all types

The first design flagged any save over an unread version whose predecessor had been read, on Linux too. It was dropped before it ran. P2 defines "seen" as "in the working
copy", and narrows that only for open documents. A backup or a virus scanner reads every file, so nearly every `echo text > file` and every repeated export over a colleague's version would conflict.

## What stays undecidable

| Ordinary save, which P2 requires to replace | Stale save with the same evidence | Test in `UndecidableCaseScenarioTest` |
|---|---|---|
| A program reads `notes.txt` and exits. Later a script overwrites the next version. | An editor reads it, and later saves its buffer. | `staleSaveEqualsAnExport*` |
| The editor reloads. | A preview reads the new version. | `previewEquals*` |
| The editor reloads, on a volume without access times. | It does not. | `*WithoutAccessTimes` |

The replaced version stays in the history. Only the identity of the processes differs in the first two, and no unprivileged interface reports it. `lockless_types` is the user's statement
that a type's readers are editors.

## Not covered

A save while the daemon is stopped, a restart within the gap of a lock file, a rename between the install and the save, an install within 20 ms of the version's modification time
(the daemon then reads the file itself), and more than 512 unread versions in a folder. All give an ordinary save.

`StaleSaveScenarioTest` runs on the simulated disks, and the probe's contract on Linux with the macOS code. Nothing has run on macOS or Windows. If a mapping or a clone
sets no access time there, such a reload gives a needless conflict.
