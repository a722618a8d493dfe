# Resumable transfers

## Problem

Every interruption restarted a transfer from byte 0. A file above 1 MiB was checked for changes only after its upload, so a
growing 10 MB log stored 1.2 GB in 100 s and was never published.

## Where progress is kept

| Option | Outcome |
|---|---|
| Rows in the folder index | Not built. Progress would be lost with the index, and would share its fsyncs with saves. |
| An offset | Not built. It is useless after an edit, and blocks finish out of order. |
| **Upload: a journal of stored packs, reused by chunk hash** | The servers confirm every range before the commit, so a stale journal costs only time. An upload that ends within 50 ms of its first pack writes none. |
| **Download: the partial file alone** | Each chunk is hashed where it lies. No order of writes and fsyncs has to be right. The cost is one read of the partial file per resume. |

Packs and writes shrink with the [window](transfer-scheduler.md), because a 4 MiB pack takes 5.6 s of a 20 Mbit/s link.

A resumed upload first chose its servers as soon as 10 had reconnected, and the substitutes then rebuilt all earlier packs. Waiting
up to 4 s for the old holders was not enough: a simulated upload still stored 1.13 times its bytes. Returning to them when they
reconnect gave 1.08.

## Renames

With a session per path, a rename in the middle of a transfer sent 1.5 to 2.5 times the file and received 1.6 to 2 times, even without an
interruption: the old path finished through its open handle or its spooled copy while the new one started from byte 0.

- An upload finds its session by inode or by path. Both names of a file share it and run in turn. It outlives a path whose file has left.
  Matching by the first chunk's hash would also cover a rename with a save through a temporary file, but costs a read per large file.
- A download takes over any partial file with its content hash, and reads those of its file ID as a source of chunks. A cancelled download
  writes its running blocks. Abandoned files are deleted when no install is pending, or when the disk is full.

## Files that change

| Case | Method | Cost |
|---|---|---|
| First attempt, no writer | Read in place, and compare the stat after each block | One `stat` per block |
| The file has a writer | Hash it to its end, upload it, and require the same hash | A second read |
| It changed during an attempt | Copy it, and upload the copy, also across interruptions | Disk space, if twice its size is free |

Uploading the captured length and verifying it afterwards looks cheaper, but is wrong: a longer save in place that changes only
unread blocks would be published cut short. The first read therefore follows the end of the file until it stops moving. Only a file
that grows in each of four rounds is published as a prefix.

## Measurements

200 MB on 12 real servers, interrupted five times in each direction, relative to an uninterrupted transfer. The link is a `tbf` queue in
a network namespace, and the bytes are the sockets' counters. One run each, at load averages of 50 to 80.

| Link | Interruption | Sent | Stored | Received |
|---|---|---|---|---|
| 20 Mbit/s | Pause | 1.007 | 1.007 | 1.00 |
| | SIGKILL | 1.007 | 1.006 | 1.02 |
| 200 Mbit/s | Pause | 1.03 | 1.03 | 1.03 |
| | SIGKILL | 1.03 | 1.03 | 1.08 |
| 1 Gbit/s | Pause | 1.08 | 1.10 | 1.01 |
| | SIGKILL | **1.17** | **1.17** | **1.25** |

The target of 1.1 is **missed** at 1 Gbit/s, where it allows 32 ms of a download per interruption, less than is in flight. With
Flette's own bandwidth limits instead of `tbf`, the window is larger: at 200 Mbit/s the reader's sockets received 1.08 to 1.12 times the
bytes, and at 1 Gbit/s the three ratios were 1.08 to 1.28.

## What is left

An upload starts again if both its path and its inode change between two attempts. A private copy is not used after a restart, although its
stored chunks are. A file that is deleted during its upload is still uploaded to its end.
