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

All were in the device or its grid client. The first 600 seeds had 8 failures. The last kinds appeared once in 20,000-40,000 seeds.
`RaceScenarioTest`, `CrashScenarioTest` and `LostIndexScenarioTest` have minimal forms of all but 10, 13 and 16. 22-25 were
found by reading the code or the oracle's exemptions, not by a seed.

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
| 21 | A device published a deleted file again (P2; seed 83098 on `b1db131`). | One start renamed the root marker and failed before the sync. The next start kept only that name and its successor in the index. A power loss restored the name before both, so the device discarded its index. | The marker's directory is synced before its name is trusted. The bug showed only because the retention was 2 s; the oracle now fails any run in which an established index is discarded. |
| 22 | A displaced save stayed unreported in `.flette/orphans-*` after an index loss (P3). | Only the index knew its path. | See below. |
| 23 | A file that was unreadable throughout an adoption was published although it was stale (P2). | The adoption had ended. | The unread paths are stored, and each is hashed and matched when it becomes readable. Keeping the whole adoption open was rejected: one locked file would hold back every existing file. |
| 24 | `flette wait` ended with a directory neither installed nor reported (P5). | It recovered while another folder was awaited, or before the command read the status. | The wait repeats after such a recovery, and its response carries the status. |
| 25 | A failed wait neither covered nor named a path (P1). | It was not repeated after a recovery while another path stayed unreadable, because each poll of that path counted as a recovery. | Polls no longer count, and the wait always repeats. |
| 26 | A rescued orphan was never published (first version of 22). | It was queued while a change of its path was uploading, and that change ended without looking at the spool. | A change with spooled files is queued again. |
| 27 | A rebuilding device published a deleted file again (P2; seed 17767 on `927f6ce`). | A power loss tore the last append to `shown-v1`, and any damage voided the whole log. | A torn append is removed, since the power loss could as well have undone it. Other damage still voids the log. The log is synced when it is loaded. See `CollectedVersionScenarioTest`. |
| 28 | Two devices showed an unacknowledged file, and a third did not (P5; seed 24412 on `927f6ce`). | The writer lost its outbox after reaching one server, which announced the commit and lost its disk before a peer copied it. Only the next regular checkpoint, up to 90 hours later, would have spread it. | `LostCommitRepair` makes a checkpoint due; see `LostCommitScenarioTest`. Faster anti-entropy was rejected: it only shortens the window. The first fix left gaps: see [Lost commits](#lost-commits). |
| 29 | A device published the old bytes of a file as an edit of the current version (P3; seeds 40096 and 74053 on `927f6ce`). | It crashed between a swap and the directory sync, and lost its index. The adoption gave the new file a base without a sync, and a later power loss undid the swap. An undone delete brought a file back in the same way. | The hashing syncs each entry and its directory (`792cdc8`). |
| 30 | A rebuilding device deleted an acknowledged version everywhere (P1; seed 92807 on `927f6ce`, and once on real processes). | Its user had removed a hashed file. Before that delete was sealed, a new version with the same bytes was matched to the stale row. | An unmatched file is forgotten as soon as it is seen to be absent (`792cdc8`). |
| 31 | A conflict copy was never installed (P3; seed 76493 on `5508b1d`). | Its task was skipped while the index had a file at the parent's path. Skipped children resumed only when the parent's task ended, and that stayed suspended: the directory's removal had once failed because it was not empty, and that hold lasted until it was empty, even after a later version had cancelled the removal. Its base never advanced either, so deleting it left the later version alive. | Children resume as soon as the directory is indexed (`afec9e9`), and the hold ends when no removal is planned. `DirectoryScenarioTest` has both. |
| 32 | A wait acknowledged a delete that was not published (P2; seed 61224 on `af96b4a`). | A new file was removed just after its swap, with no watch event for it. The listing that should have found that was compared before the swap's result had given the file a row. | A listing also rescans the absent children that are being swapped. `RaceScenarioTest` has the case with an overflow. |

### Finding the path of a displaced save

| Option | Outcome |
|---|---|
| Only report the directory | The save never reaches other devices. Kept for what cannot be placed: partial downloads, overwritten offline saves, a file caught between the exchange and its rename, and a path that was deleted. |
| A side file with the path | Not built: another create per rescue, and a crash between the swap and that create is exactly the case in question. |
| The path in the file's name | Not built: it does not fit into 255 bytes. |
| Digests of the path and of the expected content in the name | Chosen. It needs no I/O, and tells a save from an unchanged old version. Finding the path takes one pass over the index, only if such a save exists. |

## Where the oracle or the workload was wrong

- A device with an empty index cannot tell an empty mount point from a new root. It adopts it and stops when the real
  root returns, as documented. The run now follows the error message and removes the index.
- While a version moves from a conflict copy to the main name, both files show it. Deleting the copy then, or between
  two system calls of the device, may remove only a duplicate, so that delete is optional.
- Without an index, a file renamed back to a path that once held the same bytes is identical to a stale copy. A clone
  that loses its index also loses the bases of the writes that it inherited. Unacknowledged saves that such a write overwrote
  can vanish with it.
- A backup taken inside a resolve does not contain it (seed 14129 on `b1db131`). A rollback now compares the backup's time
  with the resolve's completion, not with its call.
- A device crashed between an install's rename and the directory sync, the user renamed the parent, and a power loss
  undid only the install (seed 77418 on `b1db131`). The disk then has no trace of the moved file, and the bytes return at
  their old path. The workload had recorded the move as durable; it now syncs the directories that it moves.
- Indexes were lost only under a retention of at least 128 s, which left out 7 seeds in 16. They are now lost under any.
  A conflict copy of a collected version can then become an ordinary file, which the name parser had taken for a copy.
- A clone that inherited a queued delete, and moves the same bytes back before it is sealed, sees no change (seed 27305).
  That move is optional until the clone's first acknowledgement.
- A lost index first excused every shown version under a short retention, live ones too. It now excuses a version only
  if it was replaced at least one retention period before the adoption ended.
- Such a republished copy conflicted with a file that a user had saved under the copy's name (seed 35293 on `927f6ce`).
  The parser removed only one of the two markers. It now removes another if the inner name may have been republished.
  The device had crashed 1.3 s after the copy's record was appended to `shown-v1`, and lost power before any sync.
- Waits do not cover paths that they report as blocked, and a resolve counts from its completion, not from its call.
- Stopping on an I/O error is a legitimate reaction. At first only store failures were accepted.
- A conflict copy of a conflict copy without an extension has its second marker first; the name parser missed that.

## Do the scenario tests fail without their behavior?

Twenty one-line changes to the device, each run against the tests that claim the behavior, showed four weak spots:

| Change | Why it passed | Now |
|---|---|---|
| No scan after an overflow | The burst test's unwatched directories were polled. | A test with overflows only. |
| No polling of unwatched directories | The same test's overflows caused scans. | Its last file is written without overflows. |
| No check after the read of a small file | Only the path for large files was tested. | A test with a small file. |
| Knowledge as the base of a queued edit | Nothing forced the merge to precede the upload. | The writer reaches only 9 servers until it has merged. |

The tests of servers and checkpoints were read, and not mutated.

## Cost

A seed takes about 0.16 CPU-seconds (40,000 seeds, 12 threads, on a shared 32-core machine), against a goal of 0.1. The
profile is flat: no method has more than 5% of the samples, and most of the top ones serialize, parse or look up
messages and index rows. Caching identities and memberships across runs, and verifying each signature once per run, were
there from the start and were not measured separately. A later profile, at about 0.4 CPU-seconds per seed on a machine
with a load of 40-100, was as flat: the in-memory store's scan had 5% of the samples, and garbage collection took 3 CPU-seconds
in a 196 s recording. Nothing was changed.

## Lost commits

The first fix of row 28 looked up only each replica's last commit. Reading it again showed four gaps; no seed had found them.
Each has a case in `LostCommitScenarioTest`.

| Gap | Fix |
|---|---|
| A lost commit whose successor survived was not looked up. | Every commit beyond the checkpoints is looked up, on the bulk lane. That had been rejected for its cost. But a server loses data only across a restart, so `CommitLookup` caches each answer until its connection closes: a device reads each such commit once more per connection, not once per check. |
| A read-only device cannot write a checkpoint, so a commit that only it had merged never spread. Row 28 wrongly expected the regular checkpoint to cover this. | It stores the signed commits in its index, and resends a lost one. The other 9 holders keep the prepared segment for at least 30 days. |
| A device that received the announcement but failed to read the segment waited for it in every barrier, until a restart. | It stores and resends that commit too. Dropping the dots from the barrier was rejected: a mistake there would report a sync without an acknowledged version, whereas a resend is always safe. |
| Under load, peers learned of the commit only after up to 10 s. | The end of a writer's connection overrides the throttling. |

Resending from every device would make the checkpoint unnecessary. It was rejected because servers refuse the commit once its
author is revoked, which is likely after a lost laptop, and because it adds an index row to every merge. So one case remains:
only read-only devices merged the commit, and its author lost write access, or its segment was aborted, before the resend.
The status of those devices reports it. Letting them publish it would let any reader publish for a revoked writer.

### Review of the replaced test set-up

`c4a19c0` replaced the set-up of `LostCommitScenarioTest` after it had failed during that work. A reviewer who wrote neither
version checked it. **Verdict: the old set-up was wrong, and the new test is at least as strict.**

The old set-up wiped the writer when it sent its second `PutCommit`, and relied on the first one arriving all the same. The new one
lets only the first be accepted, and wipes the writer 1 s later. The seed, the 60 s limit and the assertions are unchanged.

| Check, on `188b60d` | Old set-up | New set-up |
|---|---|---|
| The committed seed | Passes, also on `c4a19c0` and its parent | Passes |
| 20 seeds each | 10 fail, all in the set-up: `beta` never gets the commit, so there is nothing to repair | 20 pass |
| `LostCommitRepair` requests no checkpoint | Both cases fail | The same two fail, and the successor case |
| No resend, and no override of the throttling | Undetected | 4 cases fail |

A later change made the case of the unread commit wait for `gamma` too, and was checked by reading. The old case expected a barrier
to cover an unacknowledged commit, which is not promised. Both readers must now have the file within the same 60 s, and the final
barrier and comparison remain.
