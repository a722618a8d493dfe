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
