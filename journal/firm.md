# The firm with real file sizes (F1)

## Question

Does an ordinary save reach 26 readers within 300 ms, and within 1 s during faults, when 130 devices and 30 servers carry real file
sizes? If not, what breaks first? One machine cannot answer: at 70 saves a second of only 8 kB, these daemons use 23 cores
([S8](benchmark-runs.md#cost-per-change)), and one office import is 65 GB on its readers. The smallest layout that leaves the daemons
idle cores is 30 servers with 2 cores, 26 machines with 6 cores and 5 devices each, and one with 8 for the device with all folders.

## The harness

`bin/bench f1` is [S8's harness](scale.md#the-harness) with the office's file sizes and other phases.

| Decision | Alternative | Why |
|---|---|---|
| Returning laptops are timed separately, from their return | One percentile over all readers | Every folder has 4 of them, so each save would be timed to a device that is off. |
| They are killed, and their users keep saving | Pausing them, as in S8 | The return then includes a cold start, a scan and uploads. |
| A failed check is printed after the figures, and fails the run | No figures | A miss has to be located before it can be fixed. |
| Each host receives one stream from the next before a round | Nominal rates | The virtual machines' network is tunneled, and uses their cores. |

## First run

One round on `625e26bd` with seed 301, 2 million files and 57 virtual machines. The servers' links were capped at 1 Gbit/s, and the median
stream had 894 Mbit/s. The machines lost 0 to 23% of their CPU time to other tenants, and over 50% in some seconds, so the tails are pessimistic.
Every byte and flag was right, and no save missed P5. The harness called the round invalid, because two link probes connected before
their senders listened; they now retry.

| Phase | Slowest reader, p50 and p99 | 200 MB save | Import |
|---|---|---|---|
| Steady | 146 ms, 684 ms | 9.7 s | |
| Import | 524 ms, 3,849 ms | 20 s | 51 s; 82 s on one reader |
| Fault | 397 ms, 1,121 ms | 13 s | 70 s |
| Return | 182 ms, 1,918 ms | 11 s | 20 laptops synced after 41 s |

The p99 was 2,876 ms before the faults and 1,301 ms during them, so **both targets were missed**. What broke first:

1. **A busy file starves on a busy reader.** 68 of the import phase's 83 slowest saves were slowest on the reader that also took 82 s for the import. Most were of one file in the import's
   folder, saved 4.7 times a second. That reader showed no new version for 3 to 7 s at a time, and the median reader needed 0.3 s.
2. **Bulk readers delay everyone.** While 26 devices downloaded, the busiest servers sent at their link's rate. Storing a save's shares took 95 ms
   instead of 25 (p90: 311 and 53), and fetching them 21 instead of 13 (105 and 32). Devices without the importing folder had a p99 of 1.6 to 2.2 s.
3. The largest server grew from 241 to 822 MiB during the import.
4. A steady save cost 19 ms of CPU time on each reader, and 113 ms on the servers.

The loss of 7 servers left no mark in the latencies. The first sync took 288 s, and 439 s on the device with all folders.

In one office run with a quarter import, the reader's download was the longest stage of 8 of the 10 slowest saves. Its p99 was 131 ms, and that of Prepare 108 ms.

## A failed second series

Three rounds on `24f9166a` gave no figures. To fit the disks, some folders were mounted from a second file system, and `start` could not rename
its staged files into them. That layout had not been tried, and the rounds were queued without a check of `start`'s result.
