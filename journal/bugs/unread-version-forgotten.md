# An unread version was forgotten before the stale save

**Symptom.** On macOS and Windows, a stale save replaced a colleague's version with no conflict after a stop of the daemon, a rename, an install within
a timestamp tick, or 512 later installs. On every system, so did a save after a restart within the gap of a lock file.

**Cause.** The evidence lived in the process: a descriptor or a temporary link per path, and the names of former lock files. The daemon's own
reads also set the access time.

**Fix.** The index stores the unread versions and the documents that have had a lock file. A lasting hard link keeps each inode, and the daemon's reads
keep the access time. [stale-saves.md](../stale-saves.md) has the design.

A backward step of the wall clock made later saves seem to precede the start, and so conflict (seed 300885 of 89b9b3d7). The start's time now follows such a step.

Without inode numbers, an installed copy took over its source's row at a later update, and so stayed unread (seed 78294 of d67ab647). Only a path that gets the content now does.

**Tests.** `StaleSaveScenarioTest`, `HostFileSystemContract#hardLinkShows*`.
