# Listing a folder's changes

## Problem

In a trial, a week's changes could not be found: `history` has no time or device filter, one directory rename made 6,140 rows, and 220 imported
photos hid every edit. The goal was a first page in under 1 s, in a folder of 133,000 files with 500,000 changes. A search of a whole log
takes [16 to 22 s](history.md) at that size, because servers list commits by replica ID and a commit has no time.

## Options

| Option | Result |
|---|---|
| Search the whole log, as `history` and `undo` do | Rejected by the figure above. |
| A table of changes by time on each device, like that of deletes | Rejected on paper. It adds a write to every merge. And after a week away a device merges a checkpoint and skips the log, so the main use would be cold. |
| The times of the live versions in the index | Rejected on paper. It has no replaced version, so it cannot show what one device did. |
| A time in the commit, and a server index by time | Rejected: a format change, and the servers would learn when offline saves were made. |
| **Read each replica backwards from the device's knowledge** | Chosen. `GetCommits` already addresses the log by dots. |

`ReverseLogReader` keeps the time of the lowest segment read per replica, and extends the replicas with the newest such times in doubling windows.
One segment also names a replica's device, so `--device` drops the other replicas after one read each.

**When to stop.** The first idea was to stop a replica at its first record before `--since`. That is wrong: a record has the time of its capture, so a
slow upload follows newer records. The times therefore only order the reading. The set of dots is bounded by the newest checkpoint that 3 servers
have had since before the period, and the last page reads all of that set.

**Pages.** One row per file needs the files of the earlier pages, so the daemon keeps a listing and the cursor names it. A stateless offset
would read the log again for each page, and shift with every save.

## Results

`ChangesBenchmark`: 12 servers, 2 devices and the command on the same 3 cores of a busy machine, on tmpfs. The last 5,000 changes are single saves with a
log-uniform choice of file. Four runs each, all shown as a range. The command's times include its own start; `flette status` took 0.37 s.

| Query | Command, seconds | Local API alone |
|---|---|---|
| The last 7 days | 0.52-0.76 | 0.17-0.54 |
| One device | 0.57-0.67 | 0.15-0.23 |
| A pattern that many files match | 0.81-0.90 | |
| 1,000 rows | 1.01-1.13 | |
| An empty period, which reads back to a checkpoint | 0.79-1.09 | 0.47-0.64 |
| A directory with 5% of the files and few recent changes | 2.40-2.85 | |
| A search without a match, which reads all 500,000 | 10.3-11.4 | |
| The first row is an import of 133,000 more files | | 0.83-1.02; 1.44-2.67 when measured 20 s after the import |

An import is counted record by record, at about 7 µs of CPU each. In a profile, 45% of the samples parsed and decoded segments, 14% verified
signatures, and 21% were the listing's own steps; no single step dominates.

**Not done.** A directory could use the servers' path filter, but that search is linear and misses former names without further passes.
The benchmark has few replicas. Each replica with dots in the set costs one segment before the first row, which was not measured for 130 devices.

## Downloads and previews

A download is fetched with the token and saved from a blob, so no route serves content without the token and no URL shows a file. Images are
decoded to a canvas, which needs no change of the Content-Security-Policy and cannot run an SVG. A PDF has no preview: the browser's viewer needs a frame.

The first `files/open` route reused the command's code, which called the local API from inside the daemon. That client opens and closes the home's
lock file, which releases the process's POSIX lock, so every command then reported that no daemon ran. The browser test found it.

## Left out

A notice for mass overwrites needs stored state, a rule for when it ends, and a way to tell an undo's own overwrites from damage.
