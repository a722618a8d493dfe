# The deterministic simulator

## Problem

P1-P6 fail in interleavings that a test on real processes meets once in thousands of runs and cannot repeat. The
simulator had to run the production code, replay any failure from a seed, and judge results without the product's merge
rule.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where ancestry comes from | The bytes that a user replaced on disk. Every content is unique. | Dots or contexts: a wrong base would be wrong in the oracle too. |
| Outcomes that the promises leave open | Certain and possible edges. A version must go if a certain edge says so, and must stay unless a possible edge leads to something that is present or to a delete. | One expected tree: coalesced saves, wipes and clones have several right outcomes. |
| Durability at acknowledgement | Count confirmations on the wire for every commit, and audit by cutting power and 7 servers. | Reading server indexes: it trusts the code under test and misses a skipped fsync. |
| Lost directory operations | Undo any subset that is closed under dependency. | A prefix: too kind. Any subset: it loses or duplicates inodes, which no journaling file system does. |
| Users' own fsyncs | Persist only the inodes that the user changed. | Syncing the directory: it also persists the device's renames and hides a missing sync. |
| Planted faults | Compile one changed source file ahead of the class path. | A build of the whole tree per fault; switches in production code. |

## Product bugs found

All were in the device. The first 600 seeds had 8 failures. The last kinds appeared once in 20,000-40,000 seeds.
`RaceScenarioTest` has minimal forms of all but 10, 13 and 16.

| | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | A wait for acknowledgement ended with the commit on 0-7 servers (P1). | A scan that began after the call found the change first, so the commit carried a newer ticket. | The wait also covers all commits sealed by then. |
| 2 | A half-written file was published (P6). | The check for open writers ran only for recent timestamps; a clock jump made the file look old. | The quiet period uses monotonic time. |
| 3 | A deleted conflict copy came back under the main name (P2). | The installer promoted the version while its delete was settling or undetected. | Promotion waits for the copy's change, and the swap verifies the copy. |
| 4 | A new file that was removed during its upload stayed published (P2). | Listings compared only indexed children. | They also compare pending changes. |
| 5 | A save that began during a swap ended under a generated name, unflagged (P3). | The displaced file was still open. | The intent waits for the close and publishes a concurrent edit. |
| 6 | A removed empty directory returned after a crash (P2). | Recovery could not tell "not created" from "created and removed". | Directories are staged and renamed in, like files. |
| 7 | A device ran on after a failed index commit, with caches ahead of the store. | A future chain handled the exception as a refusal. | The failure is permanent and stops the node. |
| 8 | A sync wait ended before a file was installed (P5). | The sweep after a blocked directory took a newer ticket. | It inherits the ticket. |
| 9 | An adoption never ended (P5). | After a restart, hashing waited for spooled saves, which waited for the matching. | A non-empty spool resumes the matching. |
| 10 | A path was retried for ever, in one case about 1,000 times a second (P5). | Each swap retry locked the path before the scan that it had requested returned. | A failed swap queues the capture directly. |
| 11 | One listing error made an adoption republish stale files (P2). | Hashing ended although a directory was unread. | It retries for about 25 s. |
| 12 | A power loss repeated a finished adoption, and a later delete was lost (P2). | Nothing had synced the index. | The adoption ends with a sync. |
| 13 | After index loss, a conflict copy became an ordinary file. | Copies under an alternative name were not matched. | Alternative names are probed. |
| 14 | A removed directory stayed blocked; a read error on the ignore file blocked new files for ever; a watcher that could not start stopped the device. | No retry or cleanup. | Each is retried or cleared. |
| 15 | Saves in one directory went unnoticed, and a wait acknowledged them (P1). | A read error on a newly installed directory left it without a watch. | The directory is scanned again, and polled if that fails. |
| 16 | The same, beyond the watch limit. | A directory installed under an unwatched parent was never scanned. | The installer requests the scan. |
| 17 | An acknowledged version was replaced unseen, on Windows semantics (P3). | A crash inside a non-atomic replace left the name vacant, and the file that a user then created inherited the old base. | That file gets an empty base. |
| 18 | A wait ended with a path neither complete nor reported (P5). | A blocked path closes its ticket, and its retry opens a newer one. | The wait repeats while paths recover. Giving each retry the old ticket was rejected: with many blocked paths, some retry is always running. |
| 19 | A wait for acknowledgement succeeded while a read error blocked a change (P1). | Read errors were treated like names that can never be synced. | The wait fails and names the paths. The oracle exempts only those paths. |
| 20 | A device showed two queued changes for ever (seed 21665). | A stale listing indexed empty subdirectories again while their parent was being removed, and a restart dropped the changes that would have cleared them. | Removing a directory forgets its unpublished subdirectories. |

## Open

- A wait is decided per folder, and `flette wait` reads the status afterwards. A blocked directory that recovers in
  between is not reported, although its files may still be downloading.

## Where the oracle or the workload was wrong

- A device with an empty index cannot tell an empty mount point from a new root. It adopts it and stops when the real
  root returns, as documented. The run now follows the error message and removes the index.
- While a version moves from a conflict copy to the main name, both files show it. Deleting the copy then, or between
  two system calls of the device, may remove only a duplicate, so that delete is optional.
- Without an index, a file renamed back to a path that once held the same bytes is identical to a stale copy. A clone
  that loses its index also loses the bases of the writes that it inherited. A displaced save that was queued only in
  the lost index is kept in `.flette/orphans-*` and not published. Unacknowledged saves that such a write overwrote
  can vanish with it.
- A file that stays unreadable throughout an adoption is published later with an empty base. That can only add a
  conflict, so that pair of faults is not injected.
- A clone that inherited a queued delete, and moves the same bytes back before it is sealed, sees no change (seed 27305).
  That move is optional until the clone's first acknowledgement.
- A lost index first excused every shown version under a short retention, live ones too. It now excuses a version only
  if it was replaced at least one retention period before the adoption ended.
- Waits do not cover paths that they report as blocked, and a resolve counts from its completion, not from its call.
- Stopping on an I/O error is a legitimate reaction. At first only store failures were accepted.
- A conflict copy of a conflict copy without an extension has its second marker first; the name parser missed that.

## Open failures

Seeds 1-100,000 on `b1db131` had 3 failures. None has a confirmed cause; each may be the product's or the oracle's.

| Seed | Violation | What the trace shows |
|---|---|---|
| 14129 | `P2_REPLACED` | A writer crashes while a wait is pending, and another device resolves a conflict that includes its version. After its restart the writer shows the replaced version. |
| 77418 | `P5_VISIBLE` | A device crashes just after an install's rename, before the directory sync. The user renames the parent, and a power loss follows. The file is then missing under the new parent. The power loss may have undone the unsynced rename before any device could publish the move. |
| 83098 | `P2_REPLACED` | A version is shown although a clone deleted it. |

## Cost

A seed takes about 0.16 CPU-seconds (40,000 seeds, 12 threads, on a shared 32-core machine), against a goal of 0.1. The
profile is flat: no method has more than 5% of the samples, and most of the top ones serialize, parse or look up
messages and index rows. Caching identities and memberships across runs, and verifying each signature once per run, were
there from the start and were not measured separately.
