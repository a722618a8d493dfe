# Under Wine, the daemon's own read passed for a reload

**Symptom.** After the daemon had read an installed document, a stale save replaced that version with no conflict.

**Cause.** `SetFileTime` can suspend a handle's updates of the access time. Wine accepts that request and ignores it.

**Fix.** `OwnReads` compares the access time before and after a read, and restores it. A lock hides the interval from this process's other threads. The first read that leaves the time
alone ends all that, so real Windows should do it once per folder. That was not run.

| Wrong guess | What Wine did |
|---|---|
| `SetFileTime` restores the time. | It also cleared the read-only attribute, so the call now passes the attributes. |
| An access time causes no event. | Each such call is a change event, and each event causes a read. For 1 s, the events of a file that was read and has kept its metadata are dropped. |

Under Wine, a reload within the daemon's own read gives a needless conflict. A kill of the daemon inside that read still leaves the time changed: Wine has no call that reads without an update.

**Tests.** `HostFileSystemContract#hardLinkShows*` and `WindowsFileSystemTest#ownRead*`, in `bin/test-windows`.
