# Recognizing a restored backup

## Problem

The root marker changed only at a start. A working copy or index from a backup of the same run therefore matched, and the
differences were published: edits were reverted, new files deleted and deleted ones revived. With two markers, the directory order
decided which one counted.

## Signs

No single sign covers every tool.

| Sign | Misses |
|---|---|
| The inode and change time of a file | A snapshot rollback, a restored index, and rsync, which skips an equal file |
| A generation in the marker's content | `rsync --update` and `tar --skip-old-files`, which keep the newer marker and still revive deleted files |
| A generation in the marker's name | A backup that read the files before a change, and the marker after it |

The name and the identity of a second file are used together. For the identity, the inode alone fails because a remount can renumber
it and ext4 reuses it, and the change time alone because `chmod -R` sets it. A false alarm undoes offline deletes, so the birth time
decides where there is one.

The first design let the index accept two names and renamed in the background, once a second. In the simulator, an index that was
restored from 0.1 s before an install still matched, and the installed conflict copy was published as a new file. Now each commit
raises the highest accepted generation, and the worker that syncs the index renames the marker before anything acts on the commit.
That costs a save one rename and no fsync.

The lowest accepted generation needed a durable rename, and followed in the background. A snapshot from the last second before a
crash then looked like a power loss. A boot ID would tell them apart only if the rollback needs no reboot. The name had a second
gap: a backup of a busy folder lacks the marker, which is renamed between the listing and the read. A counter in a file with a
constant name closes both. It is synced between each change and the commit that records it, and replaced the background syncs. A
save syncs it on a second worker, beside its file and the servers' `Prepare`. An install syncs it when the file is already visible.

The identity had the modification time for a while, because `cp -r` over the present tree keeps the inode and the birth time.
A recursive `touch` then undid offline deletes. The marker and the counter already show such a copy if anything has changed since.

The log of shown versions no longer hashes the modification time. With it, `cp -r` revived every file whose delete was older than
the retention.

## A running daemon

A restore takes time, and tools visit `.flette` in any order.

- If it comes first, a rebuild could end before the restore does. The folder therefore opens only once two walks of the tree, 3 s
  apart, agree. Files that keep changing while no others do delay it by at most 27 s.
- If it comes last, the first files carry no sign, and old bytes alone must remain an edit. Captures wait while synced files are being
  backdated or rewritten unchanged. This is a heuristic: a tool that stalls for 2 s, or starts with a changed file and drops its
  timestamp, can publish files first. A table of each path's former contents would narrow that, for one more row per save. It was not built.

Seventeen combinations of tar, `cp -r`, `cp -a` and rsync, of the working copy, the state or both, with the daemon running or stopped,
were run once on small trees with real processes. All caught up.
