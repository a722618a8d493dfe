# Measuring Syncthing

Several targets are ratios to whichever of Syncthing 1.30.0 and 2.0.15 wins the row. Both are conda-forge's builds. The
figures are single runs with seed 1 on an otherwise idle 32-core virtual machine.

## Which version

| Row | 1.30.0 | 2.0.15 | Time for one run of 1.30.0 |
|---|---|---|---|
| S1, p99 | 179 s, in a later run with seed 101 and the scan described below | 98 s with a tenth of the import | 203 s |
| S2, p50 and p99 | 251 and 601 ms | 133,000 files did not sync in 480 s; 262 and 457 ms with 6,650 files and 25 samples | Under 10 minutes |
| S2e, p50 and p99 of 250 saves | 168 and 335 ms | 175 and 1,107 ms | 23 s |
| S3 | 74.9 s | Not done in 150 s | 93 s |
| S4 | 3.62 s | 5.26 s | 12 s |
| S5: overwrite, insert, rename | 3.85, 53.8, 127 s | 50,000 files did not sync in 200 s | 7 minutes |
| S6 | 11.0 s | 200,000 files did not sync in 480 s | Under 10 minutes |

The host was contended during S5 and during 2.0.15's S1, S3 and small S2: the virtual CPUs waited 350 to 1,300 s in total per
group of runs. The four preparations of S2 and S6 ran at the same time. So 2.0.15 is not shown to lose S2 and S6, only to be
impractical to prepare. Its cost per file grows with the folder: a reader used 7 ms of CPU time per file for 1,500 files and
25 ms for 5,000, on a loaded machine.

### S5 and S5R with three seeds

Once the rename was a row of its own, 2.0.15 could run S5, and it wins. It sends the whole file after an insert, which on loopback is
faster than the search for shifted blocks in 1.30.0. The ratio of 39 that was first reported for the insert was against the wrong
version. These runs have seeds 201 to 203, on an idle machine with an uncontended host:

| Figure | 1.30.0 | 2.0.15 |
|---|---|---|
| Overwrite | 5.43, 2.78, 2.74 s | 5.25, 2.39, 2.44 s |
| Insert | 35.5, 34.3, 34.9 s | 2.06, 2.20, 2.25 s |
| Sent for the insert | 1.1 MB | 1,075 MB |
| Rename | 53.1, 57.1, 56.9 s | Not run |

The earlier rename of 127 s, on a contended host, overstated the time by more than a factor of 2. In S4, 1.30.0 keeps the better median:
6.10, 4.40 and 3.32 s against 6.96, 5.14 and 3.09 s. Three S6 preparations of 1.30.0, beside six other clusters, were stopped
unfinished after 560 s, so S6 has no side-by-side figure. Alone on another machine they took 374 s, and the restarts
11.0, 14.2 and 15.7 s.

## What changed in the harness

- **Syncthing can miss a save.** In S1, 1.30.0 left one file unsynced for the whole timeout of 400 s, presumably until its
  hourly scan. That would leave the row without a peer, so the harness now asks Syncthing to scan any save that is still
  missing 15 s after the last one. This can only lower its latency.
- **Preparation dominates.** `--lock` lets several runs fill their folders at once and then time alone.
- **S5 needed a 50,000-file tree** for the rename, which kept 2.0.15 from the edits. The rename is now row S5R.

## Wrong guesses

Single saves had suggested 14 ms in an empty folder and 1.75 s in a large one. At 14 saves per second on four devices, the two
medians are 168 and 251 ms; 14 ms is the first percentile. The restart takes 11 s, not the expected 40.

The configuration was read back from both running versions. Discovery, relays, NAT traversal, reports and upgrades were off,
and every socket sampled during the runs was TCP on 127.0.0.1.
