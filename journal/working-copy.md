# The upload queue and safe installs

## Problem

An edit's base must be fixed when the edit is made, and the edit must survive days offline and `kill -9`. An install
must never destroy a save, and a crash in the middle of one must never look like a user's edit.

## The queue

The starting design persisted a queue entry with its base at each capture, and let a base name earlier entries.

| Option | Cost | Outcome |
|---|---|---|
| Persist each capture with its base | One more index write per file, an fsync per save, and a dependency graph between entries | Not built |
| Derive the queue from the working copy and the index | Nothing online; a scan after a restart, which is needed anyway | Chosen |

The base of a local file changes in only two ways: an install, which first checks that the file is unchanged, and the
commit of that file's own change. So the base in the index *is* the base at capture time, and a scan after any crash
finds the same edit with the same base. Changes of one path are sealed in order, which replaces the graph. Only what
the working copy cannot hold gets a row: offline saves that a later save may overwrite, and displaced edits.

A scan result only nominates a path. The capture reads it again while the installer is excluded. That made it
unnecessary to order scans against installs: a stale scan costs one `stat`.

## Hazards found while designing

- **The writer's own power loss.** An application that does not fsync can lose a save that Flette has acknowledged.
  The old or empty file then differs from the index and would be published over the acknowledged version. The
  publisher therefore syncs the source files and their directories before it seals.
- **Deleting evidence early.** Recovery reads "the staged file is gone" as "the swap happened". Deleting the staged
  file of a refused swap before the intent's removal is durable would give the user's edit the new version as its base,
  and lose that version silently. Private files are deleted only after the next index sync.
- **A resolution as deletes.** If `resolve` deleted the other siblings, two devices that resolve in opposite ways would
  delete both. It publishes a new version instead.
- **A rename paired too early.** AutoCAD renames the drawing to `.bak` during a save. Pairing that at once would publish
  a delete of the drawing, so a rename waits for the same second as a delete.
- **Half a backup.** A root restored without its index looks like mass reverts and deletes. The root marker gets a new
  name at each start, and a mismatch is treated as a lost index.

## Settle delay against half-finished saves

A save can be captured at its close event, or after the file has been unchanged for a delay. Commit `6fc1175` has both:
`-Dflette.settleMillis=N` adds the delay, and `-Dflette.skipOpenCheck=true` drops the test for an open writer, which macOS lacks.

`bin/bench s2h` makes 100 saves per method, each in 4 writes with a log-uniform pause of 1 to 500 ms, and counts the saves
that a reader showed half-finished. The pauses are an assumption, not a recording of real applications. Each line is one run
with the same seed and 10 servers, at load averages of 45 to 126. A slow reader can skip a version, so the counts are lower bounds.

| Delay | Open-writer test | In place, kept open | Temporary file and rename | Reopened for each write |
|---|---|---|---|---|
| **None** | **Yes** | 0 | 0 | 80 |
| None | No | 15 | 0 | 86 |
| 20 ms | Yes | 0 | 0 | 52 |
| 100 ms | Yes | 0 | 0 | 19 |
| 100 ms | No | 15 | 0 | 16 |
| 1 s | Yes | 0 | 0 | 0 |

Flette has no delay. The close event and the open-writer test stop every half-finished save of the first two methods, at no
cost. A delay helps only applications that close the file between writes, and only if it exceeds their pause, while every
save pays it in full. A half-finished version is replaced by the next write and creates no conflict by itself.

Without the open-writer test, a file that stays open is read 1 s after its first write, so long saves get through.

## Installing during a rebuild

A device with a new index hashed every file, then merged the log, then installed. New versions were up to 325 s late with
300,000 files ([promise-checker.md](promise-checker.md)).

| Option | Outcome |
|---|---|
| Hash a path when a record for it is merged | Not built. The log names every path, so this is the same hashing in a worse order. |
| Install a segment that looks new before the log is replayed | Not built. Neither a timestamp nor a live announcement proves that no delete follows, so deleted files could return. |
| Merge the log during the hashing; after the first barrier, hash and install recent paths first | Chosen. |

After the barrier every path is safe to install, so "recent" is only a priority and may use the wall clock. The installer
needed no new rule: it already puts a version beside a file that it cannot replace.

The cost is that a version can be merged and replaced before its file is hashed. A hashed file is compared with the live
versions, and on a recent path also with the replaced ones. The rest is matched by a second read of the log, the same one
that a checkpoint makes necessary. A folder that is hashed within 5 s avoids it, because the subscription waits that long.
The phase is stored in the index, since a non-empty knowledge no longer implies that the hashing has ended.

The simulator's folders are small, so 1,000 seeds were also run with the 5 s wait removed; none failed. The delay has
not been measured again on real machines.

Still open: the delay includes the log replay or the checkpoint merge, which grows with the number of paths but not with
their bytes. A far-behind or new device has the same delay, since it subscribes only after it has merged a checkpoint.

## Nested mounts

A mount point inside a folder is blocked. Staging needs a rename, which cannot cross file systems, so syncing there
would take a private area and a marker per mount. Sharing the mount as its own folder gives both.

## A full disk

A device exited when it could not write its index, and depended on a service manager to return.

| Option | Verdict |
|---|---|
| Retry the commit | The caches are ahead of the store, a flush or an fsync can fail too, and a repeated fsync proves nothing. |
| Restart the node inside the JVM, as when a folder is left | That path needs a live loop and commits the index. It would also leave workers that still move files, and open staged files that keep their space after deletion. |
| `execve` of the same command line, then wait for 16 MiB before opening the stores | Chosen. It equals a crash, which the simulator covers at every step, and keeps the process ID. It exists only on Linux. |

Only the last was built. A full disk has no room for a status file, so commands measure the free space themselves, and the daemon
overwrites `daemon.json` in place to claim its home. A copy-on-write file system can refuse that, and the daemon then exits as
before. `FullDiskTest` runs a real daemon on a tmpfs.

A download larger than the free space would fill the disk again after each such start, so a large file now checks the space first.
Concurrent downloads do not count each other's unwritten bytes, and can still fill the disk together.

## Saves that were spooled twice

The spool recognized its newest copy by inode and ctime, which a copied disk changes. It now compares the hash and the synced
attributes. A large file has no hash until it is copied, so its second copy is made and discarded.
