# The commit protocol on the device

## Problem

A record may become visible only when all that it references is durable on 10 servers (I3), and a dot must name one
record for ever (I2), also when a process is killed, restored from a backup or cloned. Neither may need a coordinator.

## Two rounds

1. **Prepare** carries the segment header, the shares of the body and the shares of small packs. A server that lacks a
   referenced range says so and is asked to replicate it. A failed or late server is substituted.
2. The device signs the commit, which names the 10 servers, and persists it with the header.
3. **PutCommit** goes out at once and is repeated until 10 servers hold it. A substitute or a wiped holder is prepared
   again from the header and the other servers' shares, so a restarted device needs no content for this.

| Option | Why not |
|---|---|
| One round; readers count 10 announcements | A reader that reaches only 3 holders could never act (P5). |
| One round; readers act on any 3 shares | A version on 3 servers could replace one on 10 and then be lost. |
| Commits sent in order | One late holder would delay every later save. Merging tolerates gaps (I5). |

These were rejected by argument and not built. Each retry asks all 10 servers again, because a success from before an
outage may have been wiped since. Abort goes to servers that were left out, but during step 3 only after 10 hold the
commit: until then every prepared copy may be needed.

## A new replica whenever the head is in doubt

The alternative was to keep the replica ID after a disconnect once N-9 feeds confirm its head, to reuse the counters
of a discarded segment, and to have readers detect forks and keep both branches. That has three weaknesses:

- A device that reaches 10 servers, which is enough to write, could not confirm its head on 21 of 30.
- The confirmation misses a commit that the other copy has persisted but sent to fewer than 10 servers.
- Two records under one dot break the merge rule, so keeping both branches needs a second way to name records
  throughout the index, for an event that almost never happens.

So the head of the log is never persisted, and the writer takes a new random replica ID:

- at the first write of a run, which covers restored and cloned disks;
- after a discarded segment, so that no server sees two headers for one dot;
- when none of the holders answers on a connection that is older than the previous segment. This is stricter than
  counting open connections: after a VM snapshot is resumed, dead connections look open for a while, and may fail and
  reconnect one by one without the count reaching zero. Two copies cannot share a TLS session;
- when a feed shows a commit of the current replica that this run did not write.

**Cost.** Each replica that commits anything adds one interval to every device's knowledge, for ever: 24 bytes in
memory. It is also in each later context and subscription. Replicas that never commit cost nothing. At 130 devices,
3 writing runs or reconnects a day and 250 days, that is 97,500 replicas a year over all folders, if each run writes
to one folder. Contexts are therefore encoded against a base vector: [checkpoints.md](checkpoints.md).

**What remains.** A memory snapshot taken during Prepare can commit that segment a second time, but with the same
records. Two live copies that each keep a different subset of the old connections working could
still fork. Servers then refuse the second commit with `DOTS_TAKEN`, and its writer logs that and retries.

## Reading

A device subscribes to every reachable server, so it receives each commit up to 10 times and verifies it once.
A server attaches its share of a small body, and the third such share makes a read unnecessary.
[subscriptions.md](subscriptions.md) later reduced the prompt announcements to 4.

Segments are delivered in causal order when possible. A new segment waits at most 100 ms for a predecessor, and a
backlog waits until nothing has been delivered for 500 ms, or 5 s in all. Dots that timed out once are not awaited
again; otherwise one commit that a dead writer never sent would delay every later segment that names it.

A segment that cannot be read is dropped and only its dots are kept, to be requested again with backoff. Keeping it
would hold feed credit, and enough of them would stop the feed. A barrier still waits for those dots, also if the
segment is malformed: the device is not up to date, and says so.

Catch-up of 24,562 segments of one record each from 4 writers, including connecting to 30 servers. Real TLS on
loopback, SQLite and signatures; all nodes in one warm JVM on 32 shared cores with a load average of 29 to 47:

| Run | Time | Segments per second | Out of order |
|---|---|---|---|
| 1 | 2.37 s | 10,369 | 0 |
| 2 | 1.58 s | 15,579 | 0 |
| 3 | 1.65 s | 14,889 | 0 |

The listener only added dots to a set. At these rates 560,000 such segments would take 36 to 54 s; that size was not
run. The tenfold announcements make this approach unsuitable for a long absence on a slow link, which needs checkpoints.
