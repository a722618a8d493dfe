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
