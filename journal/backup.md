# Backup

## Problem

A lost grid took all history with it. The manual advised a device with every folder and an ordinary backup of that. Such a copy has one version
per night, needs a second 3 TB disk for the working copy, and is plaintext.

## Options

| Question | Choice | Alternative |
|---|---|---|
| What to store | Chunks, encrypted again into the backup's own packs and found by their plaintext hash | The grid's ciphertext needs no key for a run. But nothing could be verified or deduplicated, and the servers allow the administrator no log search. Three servers' shares would miss most versions in a grid of 30. |
| Records | The segment bodies as they are | Encoding them again fails for the records of 0.1, which have no encoder any more. |
| Index | Each volume lists its own chunks, and a command loads all lists into a table of `long`s. | A database changes in place, and can disagree with the volumes. A `HashMap` would take about 130 bytes per chunk instead of 50. |
| Listing the log | Commits without their bodies, 100,000 per pass | The history's search has no back-pressure, so it would buffer all segments while their content is copied. |
| Bases | Every base that a run meets | The first one suffices for correctness, but a restore would then replay years of log. |
| A version that the grid cannot serve | Its commit is stored and marked, the run fails, and later runs try it again. | Stopping at it would end all backups of the folder until the version expires. |
| Which part restores a time | The bases and commits of the first run after it | With all of them, a later base from a device with a wrong clock would pass for an old tree, and later damage would block earlier restores. The price: a save that was made offline before that time, and published after that run, is left out. |

A restore is `PointInTime`, `RestoreRun` and `OutputDestination` on a `LogSearch` and a `ChunkStore` that read volumes. A milestone has the pages of a checkpoint,
so it needs one more list in `VolumeContents`, and the same copy as a base.

## Measurements

160,000 files of 4 KiB median and ten of 100 MB, 2,364 MB in all, on 4 cores of a busy machine that also ran the 10 servers. One run each.

| JVM | First run; its peak RSS | Restore; its peak RSS |
|---|---|---|
| Serial collector, 4 GiB | 21.6 s; 4.3 GB | 17.9 s; 4.0 GB |
| Serial collector, 600 MiB | 23.8 s; 0.75 GB | 14.3 s; 0.78 GB |
| G1, 4 GiB (chosen) | 21.7 s; 1.4 GB | 12.9 s; 1.3 GB |

The 4 GB looked like a leak, but only 140 MB survive a full collection. The large heap is for the index at the limit of 50 million chunks, which is computed and was not run.
A run's profile is flat: SHA-256 13%, AES-GCM 9%, erasure decoding 9%. At 100 to 150 MB/s it is about as fast as a 1 Gbit/s link, so it was not tuned.

The backup had 2,387 MB. A run that was killed after 961 MB and repeated gave the same size to the byte. A folder that `ccf68664` had written, with a renamed directory and a delete,
was restored after the servers' upgrade with that release's key backup. The scenario with random faults passed seeds 1 to 120.

## What is left

- Restoring one file reads the whole folder's metadata: 8 s at 160,000 files.
- No command lists a backup's versions, or removes old ones.
- The simulator's random runs do not include a backup; only its own scenarios do.
