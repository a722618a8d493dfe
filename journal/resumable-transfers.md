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

## Fast links

At 1 Gbit/s five interruptions of 200 MB cost up to 1.17 times the sent and 1.33 times the received bytes. The target of 1.1 allows 32 ms of a
download per interruption, less than is in flight.

| Change | Worst ratio |
|---|---|
| A resumed transfer keeps 1/64 of its file unfinished; each fetch and journal record is written at once | 1.088 in one run, of which the first interruption is 4-5% |
| Fewer blocks when their latency rises by 100 ms; removed | No gain |
| 1/100 | 1.103 received |
| 1/200 | 1.111 stored: probably one hedged pack, which changed the holders for good |
| An upload returns to its main holders, with a backoff | 1.090 |

The first attempt has no such limit, so an uninterrupted transfer keeps its speed. A resumed one takes up to 200 round trips, and sends
about 1 MB in each if its file has less than 200 MB. That is slower than a fast and distant link.

## Measurements

200 MB on 12 real servers, interrupted five times in each direction, relative to an uninterrupted transfer. The link is a `tbf` queue between
network namespaces, and the bytes are its interface's counters. Three runs, each on its own virtual machine with 8 cores.

| Link | Interruption | Sent | Stored | Received |
|---|---|---|---|---|
| 20 Mbit/s | Pause | 1.006, 1.001, 0.998 | 1.005, 0.997, 1.003 | 1.010, 1.010, 1.010 |
| | Disconnect | 1.005, 1.008, 0.997 | 1.006, 1.003, 1.001 | 1.010, 1.017, 1.014 |
| | SIGKILL | 1.010, 1.009, 1.002 | 1.013, 1.006, 1.004 | 1.010, 1.009, 1.009 |
| 200 Mbit/s | Pause | 1.039, 1.039, 1.028 | 1.041, 1.045, 1.043 | 1.043, 1.034, 1.038 |
| | Disconnect | 1.049, 1.068, 1.020 | 1.050, 1.068, 1.027 | 1.045, 1.035, 1.028 |
| | SIGKILL | 1.026, 1.041, 1.033 | 1.021, 1.043, 1.042 | 1.035, 1.038, 1.036 |
| 1 Gbit/s | Pause | 1.065, 1.053, 1.038 | 1.062, 1.049, 1.036 | 1.044, 1.030, 1.028 |
| | Disconnect | 1.068, 1.090, 1.059 | 1.066, 1.086, 1.052 | 1.043, 1.029, 1.025 |
| | SIGKILL | 1.031, 1.069, 1.053 | 1.030, 1.066, 1.051 | 1.070, 1.055, 1.046 |

With Flette's own bandwidth limits the window is larger. They gave up to 1.28 before these changes, and were not measured again.

## What is left

An upload starts again if both its path and its inode change between two attempts. A private copy is not used after a restart, although its
stored chunks are. A file that is deleted during its upload is still uploaded to its end.
