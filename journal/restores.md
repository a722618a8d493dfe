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

A restored index and a power loss together still passed (seed 13779 on 4826311): the loss undid the marker's renames and kept a later
install. The counter therefore also carries the marker's generation. A backup made of hard links would share the counter, so a
linked one is replaced instead of overwritten.

Wider simulation then found three more. Recovery took a missing staged file for a finished install, so staging a new path counts as a
change too. It took a staged file with another timestamp for a displaced save, and now compares the content. And an image of the
whole device has no sign at all, so a save that was queued in it was published twice. Only the log shows that: saves from before the
start wait for the catch-up, of at most 10 s, and are compared with this device's own segments that the index lacked. A save whose
segment arrives later, or only within a checkpoint, is still published again, as a concurrent version.

The count of a staged file left one gap: a live rollback between the staging and the count, which then raised the restored counter.
The staged files are therefore checked after the count, at one `stat` each.

A queued rename in an image was published twice as well, and its higher rename count undid any later one. Dropping the index's
unpublished locations would not have been enough: in both failing seeds the image was taken while the rename settled, so it was only on
disk. Moves from the index or the first scan are now compared with this device's own segments, by file and source. The target can
differ, because the lost run may have combined two renames. A live location that starts at the queued target is evidence too, and
the only one that a checkpoint has. A rename between the rollback and the end of the first scan can lose to the lost run's rename of
the same file, as any concurrent rename can.

## A running daemon

A restore takes time, and tools visit `.flette` in any order. Pauses are normal: rsync skips equal files, and one large file takes minutes.

**After `.flette`**, the folder opens once two walks of the tree, 3 s apart, agree. That alone published whatever came after a longer
pause. But the backup's log of shown versions lists exactly its files, so each is expected once, and gets its old base when it arrives.
The expectation ends after an hour without progress, because `rsync --update` never writes some of them. Treating any former content
as restored would have been simpler, but would undo a user's deliberate revert after a complete restore.
The rebuild rewrites that log, so the index keeps a copy, and marks each arrival in the transaction of its row. The hour counts running
time only, since a restore can continue while the daemon is stopped.

**Before `.flette`**, the same writes are edits if nothing follows, so only a delay is possible, and any finite one can be exceeded.

| Option | Verdict |
|---|---|
| Hold all changes while files are backdated or rewritten | The first design. It had to be short, since it delays saves, and missed a first file without its timestamp. |
| Search the history for each change | A round trip per save. |
| Former contents in the index | Delete records under another name, and a random write per save. |
| Their fingerprints in a file of bounded size | Chosen. Only a reverted file waits long. A fingerprint takes 4 bytes, and a wrong one costs only a delay. |
| Retract the edits once `.flette` arrives | Publishes records that no user made, and cannot tell an earlier deliberate revert. Not built. |

A stalled tool usually has a half-written file open, which was published after 10 s like an open drawing. It now waits for its close.

## Runs with real tools

Each combination ran once, on trees of 40 files, with rsync, tar, `cp -a`, `cp -r` and `mv`, whole or over the present files.

| Restored | Daemon | Combinations | Result |
|---|---|---|---|
| A device's working copy, state or home | Running, stopped or killed | 31, of which 3 stalled for 50 s inside a file | All caught up, within 6 to 40 s |
| A server's data, volumes, index or home | The same | 24, on 6 of 10 servers at a time | `grid verify` was clean within 7 s, and after a restart |
