# Under Wine, the daemon's own read passed for a reload

**Symptom.** After the daemon had read an installed document, a stale save replaced that version with no conflict.

**Cause.** `SetFileTime` can suspend a handle's updates of the access time. Wine accepts that request and ignores it.

**Fix.** `OwnReads` compares the access time before and after a read. If it has changed, the evidence is gone, and the file gets a fixed future access time that counts as unread.
The next save is then a conflict, also after a real reload. A lock hides the interval from this process's other threads. The first read that leaves the time alone ends the comparison,
so real Windows should make it once per folder. That was not run.

| Attempt | What Wine did |
|---|---|
| Restore the time with `SetFileTime`. | It cleared the read-only attribute, so the call now passes the attributes. |
| Restore it after every read. | Each call sets the change time and causes an event, which would cause the next read. |

Under Wine, a kill of the daemon inside that one read still leaves the time changed, and so does any later read on a `strictatime` mount.

**Tests.** `HostFileSystemContract#hardLinkShows*` and `WindowsFileSystemTest#ownRead*`, in `bin/test-windows`.
