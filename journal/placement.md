# Placement and failure detection

## Problem

Every version needs 10 servers. Writers must choose them without a coordinator, one folder must spread over the
whole grid, and consecutive batches should share holders, because a segment has one placement (I4). When 7 of 30
servers are killed or paused, a save may lose a few hundred milliseconds, on a LAN and on a 20 Mbit/s link alike.

## Choosing servers

A placement is the first 10 usable servers in the rendezvous order of a folder and a group (`Placement`).

| Option | Result |
|---|---|
| One placement per folder | The busiest server gets 3.0 times the mean of one folder, and 1.8 times with 15 folders. |
| A hash ring | Not built. A failed server's load goes to its few successors; a rendezvous order spreads it over all. |
| A new placement per batch | Not built. Batches could not be sealed together without replicating one to the other's servers. |
| Groups that rotate slowly | Chosen. A writer draws a new group after 1 minute or 256 MiB per share. |

Load of the busiest of 30 servers relative to the mean, with equal data per group, over 200 sets of random folder IDs:

| Groups | 1 folder, median (worst) | 15 folders, median (worst) |
|---|---|---|
| 1 | 3.00 (3.00) | 1.80 (2.40) |
| 16 | 1.69 (2.44) | 1.19 (1.36) |
| 64 | 1.36 (1.64) | 1.09 (1.17) |
| **256** | 1.18 (1.32) | 1.05 (1.09) |
| 1,024 | 1.09 (1.16) | 1.02 (1.04) |

Adding a 31st server changed 3.2% of the holders of 100,000 placements, which is the minimum, 1/31.

More groups also mean more distinct sets of 8 servers whose loss makes something unreadable. For 15 folders of 256
groups and 100,000 random failure sets, before any repair:

| Servers down | Placements with a failed holder | Placements unreadable | Chance that any is unreadable |
|---|---|---|---|
| 1 | 33.3% | 0 | 0 |
| 7 | 96.2% | 0 | 0 |
| 8 | 97.9% | 0.0008% | 3.0% |
| 10 | 99.4% | 0.029% | 67% |
| 15 | 99.99% | 2.5% | 100% |

256 groups balance to 5% and keep the chance at 8 failures small. With 7 down, 96% of placements include a failed
server, 2.3 on average, so substitution is the normal path during an outage and has to be fast.

## Deciding that a server is late

A 1 MB save needs 1.3 s on a 20 Mbit/s link, and a small one milliseconds on a LAN, so no fixed timeout suits both.
`AttemptGroup` compares the servers of one operation. A request is overdue after 80 ms (600 ms on the bulk lane) plus
3 times the slowest finished peer, or 12 times while only a minority has finished. An overdue request is hedged, not
cancelled, and the first 10 successes win. The server is then avoided for 16 times its lateness, at most 15 s.

Comparison alone finds paused servers one round at a time, because the substitute may be paused too. So a late
request also pings all servers, at most 4 times a second, and substitutes are chosen among those that answered.

Time from upload to verified bytes on a reader, for a 20 kB file, in milliseconds of simulated time. 7 random
servers of 30 fail just before the first save; 20 seeds. "Later" is the next 5 saves.

| Fault | First save, comparison only: p50 (max) | First save, with the ping: p50 (max) | Later: p50 (max) |
|---|---|---|---|
| None | 13 (21) | 13 (21) | 12 (20) |
| Killed | 12 (20) | 12 (20) | 13 (22) |
| Paused | 208 (315) | 137 (176) | 13 (23) |
| Disk delayed by 5 s | 208 (315) | 206 (360) | 12 (21) |

A server with a slow disk answers pings, so it still costs one round per substitute.

### The ping first made slow links worse

The first version (commit "Add the grid client") treated any unanswered ping as a failure. A ping shares its
connection with shares, so on a saturated uplink the 10 busy holders looked paused and the 20 idle servers looked
healthy. Hedging then added load to the link that was the cause. Three rules fixed it, and were measured only
together: the ping takes the bulk connection when that is idle, received bytes extend its deadline, and an upload
ignores it until a peer has finished the same upload or 5 s have passed.

Simulated 20 Mbit/s uplink with a 40 ms round trip, 30 servers:

| Work | Minimum | First version | Now |
|---|---|---|---|
| 1 MB save | 3.33 MB, 1.33 s | 10.0 MB, 4.03 s | 3.35 MB, 1.43 s |
| 40 MB import, with a 5 kB save every 0.5 s | 133 MB, 53.3 s | 295 MB, 111 s | 135 MB, 54.1 s |
| Those saves until acknowledged, p50 (max) | | 1,278 (5,359) ms | 429 (613) ms |

## Sites

The table of unreadable placements assumes uniform choice, and hedging is not uniform: it replaces remote servers with
local ones. With 10 local servers and 20 behind a 20 Mbit/s uplink, 20 of 24 versions had 8 or more local shares.

| Option | Result |
|---|---|
| Equal numbers of holders per site | Not built. Every save would wait for the slowest site. |
| Repair alone | A version would be acknowledged before it could survive its site. |
| A strict limit | Saves would stop with 10 servers reachable. |
| At most 7 per site, waived when necessary and restored by repair | Chosen. One function, `Sites.selectHolders`, serves writers, substitution and trimming. |

Repair adds up to 3 shares and removes none, because barriers rely on the listed holders. Trimming still counts only
servers that precede the substitute, so two servers with different views never release on each other's word.

While all finished uploads are at one site, an upload to another is not overdue before 2 s, since its hedge would
share the slow uplink.

The first version waived the limit 5 s after an attempt became overdue. A server that replicates reused chunks is
never compared with its peers, so with stalled disks at both other sites an edit was unacknowledged after 10 simulated
minutes. The 5 s now start at the seventh success, and then the skipped servers are tried.

[site-loss.md](site-loss.md) describes barriers without a site.

## Limits

- A substitute replicates stored ranges from 4 holders, so that one share verifies the other three. If 7 of the 10
  holders have slow disks, it is no faster than they are. Small saves are unaffected: their shares travel inline.
- The thresholds were tuned in the simulator, which has no packet loss and shares a link equally among connections.
