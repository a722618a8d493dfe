# A starting device listed recent saves only after its backlog

Found by the promise checker and an independent tester (a model). A new, rebuilding or far-behind device missed the 60 s for a save from just before its start.

**Cause.** Only commits that followed the subscription had priority. An earlier one came last in the log, or inside the checkpoint, and a
rebuild hid it until everything was merged. The large segments of a short backlog also used the interactive lane.

**Fix.** After 10 s of backlog a device asks each server for its newest saves, and the replay shows those of the last 2 minutes. A faster catch-up keeps its causal order.

`start_behind_large_backlog.py` has 133,000 files and 10 servers. Each time is one run on 4 cores of a loaded machine, from the acknowledgement to the bytes on disk.

| Link | Rebuilding, before | After | New, before | After |
|---|---|---|---|---|
| Loopback | 12.1 s | 13.3 s | 6.0 s | 6.1 s |
| 8 KiB/s per connection | Over 130 s | 26.8 s | 92.9 s | 23.7 s |

Saves after the start took at most 7 s in all runs. During the replay, an edit of an unmatched file appears as an incoming copy.

**Wrong guess.** The scenario first used one shared downlink of 16 KiB/s, and still failed. There the smallest transfer window alone delays every response by 8 s.

**Cost.** Up to 64 more announcements per server in a slow catch-up. Imports, and saves that were queued for over 2 minutes, still wait for the replay.

**Test.** `BacklogDeadlineScenarioTest`, and that script with the argument `slow`.
