# Milestones and archived folders

## Problem

A permit set must be kept for 10 years, and the history ends after 30 days. A copy in the folder can be edited or encrypted like any file.
A retention of 10 years keeps every intermediate save. A retired folder could not be read at all.

## Storage

The [plan](formats-of-0.2.md) had three requests, a volume record and a table. A milestone is instead a checkpoint with `keep_millis`, in the
checkpoint's record and table, and in a separate in-memory list. Compaction, index rebuilds, the repair of pages, group pins, trimming and
rebalancing then needed almost no change. The cost is that one message has two meanings, so it has its own digest domain, and
`verifyCheckpoint` refuses it. It has its own digest in `LogPage`, so servers without milestones send no further request and start no timer.

Entries are KEEPs and not SAVEs, as planned. A SAVE's version has the dot of its record, which must be in the vector. A KEEP carries the
version's own dot, which the name of a conflict copy needs.

## The source of the state

| Option | Finding |
|---|---|
| The index | It streams in path order. But its rows include queued operations, the one consistent view belongs to the checkpoint writer and has home paths, and the administrator has no index. It would need the checkpoint's verification against the log as well. Not built. |
| The log, as a restore to a time reads it | One implementation for devices and the administrator, and no damaged index in a 10-year record. It costs a pass over the subtree's history per 150,000 paths. |

The second is chosen. A time is no stable cut, because an offline save arrives later with an earlier time, perhaps between two passes.
The cut is the device's knowledge after a barrier. Windows of home paths overlap in shown paths, so the label has each page's span.
That also lets the restore of one file read one page.

## The race with collection

| Option | Finding |
|---|---|
| Send the milestone, then check the pins | A failed check leaves a damaged milestone, which only the administrator could remove. |
| Check the content, then send it | The content can be collected in between. |
| Pin a draft that expires in a day, check, then sign | A second pinning pass. A milestone of 20 files still takes 1.2 s. |

A holder that is down but not yet missing would have blocked a creation for `repair_after`. So the writer makes a substitute compute the shares,
and sends another draft. Servers already pin any group of which they have a byte.

## Ending

A base counts its age from its arrival on each server. For a milestone that would restart with every replaced disk, so copies use the signed time.
A base needs a majority of clocks. A milestone needs all available ones, since a slow clock only costs space. Servers often share one time source,
so a grace period on the monotonic clock follows. A jump of all clocks that lasts longer than that, at most 12 hours, still ends a milestone.

A release needs a majority, and each server reports it even after dropping the milestone. With unanimity, a server that returned late would have
made the others copy a milestone without content for a day.

If a purge dropped milestones, `purge-folder --force` would bypass the day's delay. So it keeps them. It used to free orphans without waiting for
any pins, which after an index rebuild would have freed an archive.

An archive's expiry deletes no live file, for the [same reason](folder-retirement.md) that a purge is no deadline. Devices do not delete an
archived working copy by themselves, since it may have saves that missed the archive.

## Checks

The first `MilestoneSweepTest` passed 60 seeds, but its refusals showed that no creation had lost to collection. Its faults stop collection, which
needs every server. Half of the rounds now first stall the writer after a random request, while its files are overwritten.

| Run | Result |
|---|---|
| Seeds 1 to 150, 600 creations | 357 reported as saved, and 3 more listed; all restored exactly after 7 wipes. 114 were refused for missing shares, and 54 for too few servers. The others lost their writer or had not finished. |
| Without the draft | 4 of 10 seeds fail, and 2 scenarios |
| With a purge that does not wait for the pins, in the same run | `archiveOutlastsAPurgeAndTheLossOfAllIndexes` fails |

The first rebalancing scenario added 3 servers to 10, and none of them got the content. With 10 new servers and fuller old ones it all moved.
The cause was not traced; a single holder set that is too large for a move would explain it.

## Times

Real processes: 12 servers and a device on 3 cores, with data in memory. Times are in seconds and include the command's start, 0.3 s. Single runs, unless
several are given. The large folder's files have 0.1 to 2 kB.

| Command | 20 files | 133,000 files | After 3 renames of all: 537,000 changes |
|---|---|---|---|
| `milestone create` | 1.8, 1.2, 1.2 | 10.4, 9.9, 9.6 | 27.1 for the folder, 21.0 for the renamed directory, 3.3 for 100 files in it |
| `milestone list`, of 6 in both folders | | 0.7; 1.2 as the administrator | |
| `milestone files` | 0.9 | 4.0 | |
| `restore --milestone --output` | 0.5 | 5.4; 0.4 for one file | 7.3 for 153,000 |
| `restore --milestone` | 2.1 | | 12.3, 1.7, 1.6, 1.7 for 5,000 files each; the first was not traced |
| `milestone release` | 1.5 | 1.4 | |
| `admin archive-folder` | 2.5 | | 56.5 for 153,000, which are two windows |
| `folder leave --delete-archived` | 2.7 | | 13.5 for 153,000 |

The windows make the time quadratic above 150,000 paths. Starting from the newest verified checkpoint instead of the base, and reading only a
window's pages of it, would remove most of that. It is not built.
