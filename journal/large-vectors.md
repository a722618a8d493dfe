# Vectors after years of replicas

## Problem

A folder's vector has one interval for each run that ever wrote to it: 6,500 a year with 130 devices, and 50,000 with 1,000, if
each run writes to one of 15 folders. A dot set was one array of 24 bytes per interval. Each of a server's 3,000 subscriptions
copied it, and so did each merge on a device.

Keeping a subscription's two parts apart looked sufficient. It is not: a server also holds about 10 checkpoints per folder, whose
vectors alone take 1.8 GB after 10 years.

## Options

| Option | Verdict |
|---|---|
| Reuse a replica after a clean restart | Rejected. A restored or cloned disk would reuse dots. |
| A shared base array plus a difference | Not built. A context and the knowledge have different bases, so their comparison stays linear. |
| A persistent trie | Not enough. Vectors that are parsed separately share nothing. |
| A trie with a canonical shape and interned subtrees | Chosen. Operations skip identical subtrees. |

Replica IDs are random, so their leading bits balance the trie. A leaf packs up to 64 intervals in about 10 bytes each, and a
smaller set is one leaf that never touches the weak table of subtrees.

## Results

`VectorBenchmark REPLICA_COUNT`, with `-XX:+UseSerialGC -XX:MarkSweepDeadRatio=0 -XX:+UseCompactObjectHeaders`. One run each, on a
machine with more load than cores, where times vary by a factor of 2. The heap holds 150 checkpoint vectors and 3,000 subscriptions'
differences, and no connection. The array's column already omits the copy per subscription, and lacked the second option, which
adds up to 60 MiB.

| Replicas per folder | Heap, array (MiB) | Heap, trie (MiB) | Merge with 26; 200 writers, array (µs) | The same, trie (µs) |
|---|---|---|---|---|
| 6,500 | 89 | 51 | 330; 318 | 91; 362 |
| 65,000 | 301 | 81 | 2,302; 2,011 | 122; 759 |
| 500,000 | 1,866 | 189 | 19,885; 18,018 | 63; 1,083 |
| 1,000,000 | | 309 | | 135; 583 |

A merge rebuilds one leaf and its path for each replica that has advanced since the base vector.

## Limits

At 2^20 intervals a writer would have published a base vector that no reader accepts. It now refuses at the readers' limit, which is
2^21. A checkpoint's header must fit in a frame, which ends near 1.3 million intervals.

If each run writes to 3 folders, 1,000 devices pass 256 MiB after 5 years and that limit after 9. Going further needs closed replicas
outside the header. A device that subscribes to a server without its newest checkpoint still sends its whole vector.
