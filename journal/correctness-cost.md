# The cost of the correctness fixes

Commit `284ac5aa` has most fixes that followed `9c818263`. The two alternated, three times each, on an AMD EPYC virtual machine with
32 cores:

    bin/bench s1 s3 --seed 1 --timeout 120; bin/bench s2 --seed 1 --scale 0.25 --timeout 120

| Figure | `9c818263` | `284ac5aa` | Medians |
|---|---|---|---|
| S1, save p99 | 1,625, 313, 414 ms | 2,282, 216, 192 ms | 414; 216 |
| S1, save p50 | 563, 114, 184 ms | 1,009, 78, 84 ms | 184; 84 |
| S1, duration of the import | 34.7, 13.8, 17.0 s | 52.4, 10.8, 12.2 s | 17.0; 12.2 |
| S2 at a quarter of its size, save p50 | 73.6, 23.8, 25.6 ms | 58.8, 22.8, 26.2 ms | 25.6; 26.2 |
| The same, p99 of 125 samples | 304, 107, 108 ms | 301, 98, 92 ms | 108; 98 |
| S3, import | 16.0, 8.64, 7.24 s | 23.6, 9.32, 8.08 s | 8.64; 9.32 |
| S3, CPU seconds of the writer | 29.1, 23.8, 21.3 | 32.7, 26.3, 23.0 | 23.8; 26.3 |
| CPU seconds that the host withheld | 1,554, 149, 167 | 2,171, 13, 26 | |

The host was heavily contended in the first pair, and withheld more from the older commit in the other two. So the lower S1 is no
evidence of a gain. S3 was slower in each pair, by 8 and 12% in the last two, with 8 to 12% more of the writer's CPU time; its median
is within the older commit's range. The cause was not examined. S2 was not run at its full size.

## Commit `4e1d09bd`

The same method, on a quieter host. This commit also spools the files of an import that wait for their upload.

| Figure | `9c818263` | `4e1d09bd` | Medians |
|---|---|---|---|
| S1, save p99 | 380, 220, 288 ms | 232, 296, 217 ms | 288; 232 |
| S1, save p50 | 137, 81.5, 101 ms | 88.6, 112, 83.2 ms | 101; 88.6 |
| S1, duration of the import | 14.0, 11.7, 14.9 s | 13.1, 16.5, 13.0 s | 14.0; 13.1 |
| S2 at a quarter of its size, save p50 | 23.4, 23.7, 25.9 ms | 45.3, 24.2, 25.9 ms | 23.7; 25.9 |
| The same, p99 of 125 samples | 90.6, 92.9, 110 ms | 168, 80.4, 107 ms | 92.9; 107 |
| S3, import | 8.92, 7.63, 8.13 s | 10.7, 9.36, 10.1 s | 8.13; 10.1 |
| S3, CPU seconds of the writer | 24.7, 21.6, 23.6 | 35.7, 31.0, 29.6 | 23.6; 31.0 |
| CPU seconds that the host withheld | 35, 6, 25 | 69, 22, 7 | |

The medians of S1 and S2 are within the older commit's ranges. S3 is 24% slower, outside that range, and its writer uses 31% more CPU time.

## Commit `4cccc367`

It has nearly all fixes that followed `045537e3`. The two alternated, three times each, on an AMD EPYC virtual machine with 32 cores:

    bin/bench s1 s3 --seed 1

| Figure | `045537e3` | `4cccc367` | Medians |
|---|---|---|---|
| S1, save p99 | 508, 300, 348 ms | 468, 368, 441 ms | 348; 441 |
| S1, save p50 | 133, 112, 127 ms | 104, 119, 126 ms | 127; 119 |
| S1, duration of the import | 21.1, 22.7, 24.3 s | 19.3, 25.3, 28.2 s | 22.7; 25.3 |
| S3, import | 13.3, 15.5, 17.6 s | 14.6, 16.1, 17.0 s | 15.5; 16.1 |
| S3, the writer's CPU | 41.2, 47.5, 53.5 s | 44.3, 49.4, 52.2 s | 47.5; 49.4 |

Both got slower from run to run. Only the median of S1's import is outside the earlier release's range, by 1 s. The fixes were not timed one by one,
and neither row has a start, whose first installs now wait for the first scan.

## Commit `09fd2354`

The same method and machine type, with the later fixes too.

| Figure | `045537e3` | `09fd2354` | Medians |
|---|---|---|---|
| S1, save p99 | 332, 385, 463 ms | 368, 352, 366 ms | 385; 366 |
| S1, save p50 | 114, 104, 104 ms | 87, 93, 99 ms | 104; 93 |
| S1, duration of the import | 20.5, 20.3, 20.9 s | 18.5, 21.0, 21.7 s | 20.5; 21.0 |
| S3, import | 14.5, 14.4, 15.7 s | 16.1, 13.9, 13.9 s | 14.5; 13.9 |
| S3, the writer's CPU | 44.0, 46.3, 47.7 s | 49.8, 42.9, 42.9 s | 46.3; 42.9 |

These rows show no cost. They have no delete, restore, rebuild or second site, so they do not measure the added sync before a delete, the reads of a directory's restore, or the wait for a slow site.

## Commit `30cae37d`

The same method and machine type.

| Figure | `045537e3` | `30cae37d` | Medians |
|---|---|---|---|
| S1, save p99 | 461, 267, 416 ms | 259, 353, 443 ms | 416; 353 |
| S1, save p50 | 125, 99, 113 ms | 97, 86, 107 ms | 113; 97 |
| S1, slowest save | 611, 375, 562 ms | 364, 449, 2,046 ms | 562; 449 |
| S1, duration of the import | 21.5, 21.4, 22.0 s | 18.9, 18.2, 22.2 s | 21.5; 18.9 |
| S3, import | 14.5, 14.7, 15.3 s | 14.6, 16.6, 14.2 s | 14.7; 14.6 |
| S3, the writer's CPU | 44.5, 44.6, 45.3 s | 44.8, 50.6, 43.5 s | 44.6; 44.8 |

The medians show no cost. The save of 2 s was not traced; its run waited longest for its virtual CPUs.

## Commit `e17cd703`

The same method and machine type. The first pair of runs waited longest for its virtual CPUs.

| Figure | `045537e3` | `e17cd703` | Medians |
|---|---|---|---|
| S1, save p99 | 921, 335, 359 ms | 753, 358, 343 ms | 359; 358 |
| S1, save p50 | 159, 104, 113 ms | 133, 108, 108 ms | 113; 108 |
| S1, duration of the import | 26.8, 19.8, 21.7 s | 24.0, 19.0, 22.6 s | 21.7; 22.6 |
| S3, import | 14.5, 13.3, 14.4 s | 16.6, 15.9, 15.8 s | 14.4; 15.9 |
| S3, the writer's CPU | 44.8, 40.6, 45.1 s | 49.8, 47.4, 48.7 s | 44.8; 48.7 |

**S3's import takes 10% longer, and 9% more of the writer's CPU.** The ranges do not overlap. The likely cause is [a stat of each ancestor before a read](bugs/read-overtakes-recreated-directory.md), which was not measured alone. S1 shows no cost.
