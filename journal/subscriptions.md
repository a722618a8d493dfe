# Who announces a commit

## Problem

A device subscribed to every server, and each of a commit's 10 holders announced it at once. A profile of the servers was flat,
so the number of messages sets their CPU time. With 130 devices a save has 26 readers, and `bin/bench s8 simulate` counted 652
messages per save:

| Messages | Per save | Why |
|---|---|---|
| Announcements | 268 | 10 per subscriber |
| Reads of the content | 155 | 3 requests and responses per reader |
| Feed credit | 89 | One per 3 batches, however small |
| Heartbeats | 64 | Both ends sent one 2 s after any request |
| Prepare and commit | 40 | |
| Anti-entropy | 36 | |

Any design must keep P5 for a reader that reaches only some holders, and the barrier on N-9 feeds.

## Options

- **All.** Ten announcements, and a read.
- **A few with gossip.** A device picks 4 *relay* servers per folder. The holders forward each commit, with their shares, to the
  20 other servers, and a relay passes on whatever it hears. Gossip can be lost and a barrier needs N-9 feeds, so the device still
  needs a feed on every server. Those feeds defer their announcements, as in the next option. This is commit `072e0e8`, with
  `-Dflette.relays=4 -Dflette.announcers=0`. The same commit gives *all* with `-Dflette.announcers=10 -Dflette.inlineBytes=0`.
- **Four holders.** The device subscribes everywhere, and the holders split the work without talking: 4 announce at once, with
  their shares of small content. The other 6 wait for their feed's next batch, a barrier or 2 s.
  [wire.md](../docs/formats/wire.md) has the rule. **Chosen.**

## Simulated

`bin/bench s8 simulate --seed 1 --scale 0.1 --phase 12 --failure F`: 130 devices, 30 servers, 859 saves at 70 per second, and 7
servers that fail half-way. Latency is to the slowest reader, in virtual milliseconds, as p50 / p99 / max. One seed.

| Design | Messages per save | kB per save | No failure | Killed | Suspended | Cut off from half of the devices |
|---|---|---|---|---|---|---|
| All | 482 | 360 | 9 / 11 / 12 | 9 / 11 / 12 | 9 / 169 / 171 | 9 / 147 / 169 |
| Gossip, 4 relays | 251 | 479 | 22 / 26 / 26 | 12 / 26 / 26 | 24 / 185 / 186 | 24 / 166 / 186 |
| **4 holders** | 194 | 399 | 8 / 10 / 10 | 8 / 10 / 11 | 8 / 168 / 169 | 8 / 167 / 169 |
| 3 holders | 174 | 331 | 8 / 10 / 10 | | | 8 / 167 / 924 |

Gossip adds a hop and 20 messages, and removes none: a reader needs 3 shares either way. Its deferred announcements also need
batches of their own, because only relays have prompt ones to carry them. Its p50 is probably the 15 ms that a reader waits when
its relays forward the same holder's share. That could be removed; the extra messages could not.

The expectation was that fewer announcers would cost latency during a failure. It does not, because the holders have answered a
Prepare a moment before: the writer has already replaced the failed servers, and its 160 ms for that is the tail in every design.
A reader's own partition is the exception. With 3 announcers one save took 924 ms, so 4 were kept. The bound is the 2 s deferral.

What each change gained, applied in this order:

| Change | Messages per save |
|---|---|
| Before | 652 |
| Small batches share a credit | -88 |
| No heartbeat after a short request | -51 |
| Anti-entropy at a limited rate | -32 |
| 4 announcers | -140 |
| Content in the announcement | -153, and +5 heartbeats, which the reads had replaced |

The first three were measured in one run, and are separated by message type.

## On 160 machines

One round each, in the setup of [benchmark-runs.md](benchmark-runs.md#130-devices-s8). Gossip was not run there. The round with
*all* followed a restart of 120 devices, so their code was colder, which overstates the difference on the devices.

| At 70 saves per second | All | 4 holders, 2 rounds |
|---|---|---|
| Save p50, p99 | 67, 228 ms | 49, 125 ms; 48, 148 ms |
| CPU per save, all servers | 107 ms | 71 ms; 69 ms |
| CPU per save, the 129 devices | 400 ms | 332 ms; 267 ms |
| Save p99 in an import with 7 servers suspended | 1,075 ms | 686 ms |

## Costs

- A reader receives 4/3 of a small save's bytes, also for paths that it does not sync. In total the bytes rose by 11%.
- A device keeps up to 512 KiB of announced shares per folder, and a server up to 16 KiB per writer and folder.
