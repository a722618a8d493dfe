# The web page and monitoring

## How the browser gets the token

| Option | Why not |
|---|---|
| The token in the URL | It stays in the browser's history. |
| A cookie | Cookies are not private to a port, so any other server on 127.0.0.1 would receive it. |
| A single-use code as the browser's argument | Another user can read the argument and redeem the code first. |

Chosen: a single-use code in the fragment, handed over in a redirect file with mode 0600, and the token in local
storage (session storage logged out every new tab). The listener outlives a restart of the node inside its process; binding the
same port again would let another process receive the token in between. The cost is that a bookmark does not work, and that a sandboxed browser may be unable to read the file.

## Staying fast in a large folder

The status query walked the whole change queue twice and the install queue once, to find blocked paths, and the page polls
it every second. Blocked paths are now kept in their own maps. Conflict listings use the index's keys as cursors, 100 rows per loop
task. Two walks remain: over the directories that have a blocked name, and over the segments that wait to be merged.

`PageBenchmark` generates an index of 2 million files (100,000 per directory) and 10,000 conflicts on a paused device, with
100,000 local files queued. The machine had 32 shared cores and a load average of 49 to 76.

| Request, 21 times, right after the scan | Median ms | Max ms |
|---|---|---|
| `status` | 26 | 70 |
| `folder/activity` | 28 | 105 |
| `folder/conflicts`, one page | 26 | 129 |
| `folder/directory`, one page | 14 | 24 |
| `conflicts`, all 10,000 in one loop task | 354 | 672 |

The last row is why that route now also reads one page per task; it was not timed again. A minute after a restart on the same
home, with 30,102 blocked downloads, `curl` got the status in 3.2 to 5.6 ms.

| Chromium, from navigation to the first rows, 7 times | Median ms | Max ms |
|---|---|---|
| Overview | 163 | 198 |
| Conflicts | 202 | 296 |
| A directory of 100,000 files | 203 | 272 |

A later run had single requests of 4.8 and 5.5 s during the scan after the start, at a load average of 75. The scanner compared 8
listings in one loop task, each with 100,000 indexed entries. A large directory now gets a task of its own, and the slowest
single-page request took 611 ms (one run, load average 35). A single listing is still not split.

History is not in these figures. It reads from the servers and its cost grows with the log ([history.md](history.md)), so
the page loads a directory's history only on request.

## Search, sizes and natural order

All three need every name of a subtree, and the index has them only in 2 million rows of about 230 bytes.

| Option | Why not |
|---|---|
| Scan the entries per query | It takes as long as filling the cache below, every time. |
| A copy in memory | The same scan after each start, and more memory than an idle device may use. |
| Totals updated by each write | A read per ancestor on the save path, and a migration that reads everything. |
| A trigram index | Several rows per name; the index has about 50 bytes per file to spare. |

These were judged, not built. Chosen: `Catalog`, a cache in the index. A change deletes the rows of its ancestors without
reading. docs/performance.md has the times.

- Slices of 4 steps were about 2 small directories. Beside a sweep, at a load average of 98, the first query exceeded 60 s.
  Slices now count rows. The next run also had less load and no sweep, so this change was not measured by itself.
- Rows of plain names took 48 bytes per file, and a search 0.36 s, because one comparison rejected a whole row. That left no
  margin below 300 bytes, so names now omit what they share with the row's last name. That takes 11 bytes per file at
  20,000 generated names, which are more alike than real ones, and a search 0.57 s.

At first only queries filled the cache, so the first search of 2 million files took 24 to 27 s. A folder with at least 5,000 files
now fills it from a timer.

| When the timer runs | Result |
|---|---|
| Only after a device's first query | Not built: that query is the slow one. |
| 30 s after any change | First search in 0.67 and 0.74 s. It would compete with the saves of a busy folder twice a minute. |
| After 30 s without a change, and at least every 5 minutes | 0.72 and 0.82 s. Chosen. |

The index grew from 224 to 230 bytes per file, but only the second figure follows a compaction. Two samples right after a fill had 413 and
458, probably during that compaction. The peak RSS of a run with a fill was 440 to 790 MiB, against 356 and 442 MiB with the fill in a query
of the old code; the idle RSS was 153 and 162 MiB. A search before the fill has ended still waits for it: 14 and 17 s. The effect on saves was not measured.

The index keeps no tombstones, and reading a large log takes 20 s. A device therefore copies the deletes of each segment that
it merges, and reads the segments that a checkpoint skipped at the first search. The page shows the local matches before that read.

## Resolving with one click

`resolve` replaces whatever the working copy shows when the request arrives, which can be more than the page showed. The
page therefore sends the version IDs that it showed, and the daemon refuses if they differ. For the same reason cards do not
move while the list changes; a notice offers a refresh.

## A wrong undo

The browser test deleted one file, created 150, and deleted those a few seconds later. All deletes formed one burst, and the
undo restored the state before the first, which had none of the 150. The notice then disappeared. Ending a burst at every
save would split it in any busy folder. The undo now merges the whole log except the burst's deletes.

A burst was a time range with gaps of 30 s, so its undo also restored a file deleted 10 s earlier. Its count subtracted the new
versions in each segment, and only a writer's latest burst could grow. A group is now a set of dots, and groups merge in any
order. No record says that a delete was undone: each device looks up the deleted paths when files appear in the directory, and
stops after 100 missing ones. That also covers a restore by command or from the recycle bin.

## Metrics

Every value is already in a node's status, so the text format is written directly, with no registry and no timer. A server
pays for an idle HTTP listener. Five servers of each build were started alternately with their peers, and measured from 25
to 45 s after the last start:

| Median (range) | Without | With |
|---|---|---|
| Seconds until ready, including the launcher | 1.39 (1.24-1.45) | 1.31 (1.20-1.33) |
| RSS, MiB | 119.0 (116.1-119.1) | 119.3 (117.0-119.8) |
| CPU ms in 20 s | 80 (76-95) | 80 (77-127) |

A fixed default port would collide between nodes on one machine, and would show folder names to its other users. So the
listener without a token exists only if `metrics_listen` is set.
