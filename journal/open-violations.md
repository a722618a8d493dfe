# Violations that remain after the reconciler and renames

The wider checks were kept although they fail, so that the failures stay visible. The causes below were read from traces, and no
fix has confirmed them. Any change of the device's I/O changes which seeds fail: replay them on the named commit.

## Simulator, commit 2de3010

| Seeds | Check | Finding |
|---|---|---|
| 668, 7398, 8840, 8902 | P2 | A deleted version returns at a rename's target. In 668 the path was both a file and a directory. |
| 8777 | P2 | An entry that is deleted just before its parent's rename moves with it. |
| 4017 | P2 | `LocalChange.chosenBase` is not stored. After a restart, a copy's removal republishes a save that was deleted elsewhere. |
| 3608, 5288, 6590, 7835 | I10, P2, P3 | Not examined. |

Without inode numbers, equal files in two scripted races can be paired as a rename. That failure is the script's, since
nothing distinguishes them (seed 17469 on 264703e).

## Promise checker

Every run converged, and its final reader found every acknowledged version that nobody had displaced.

| Run | Check | Finding |
|---|---|---|
| Lost indexes | P5 | In one of three runs a rebuilding device took up to 101 s. Not examined. |

## Two fixes from the same search

- A file's rename suspended the paths below it, but woke only its own. They occur when another device has a directory there.
- A scan could overtake the event for `.fletteignore` and publish an ignored file. A reload in the poller did not fix the seed,
  because a wait also scans. The rules are now checked after every batch of reads, at the cost of one `stat`.
