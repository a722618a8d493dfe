# Checks with ordinary users

## Problem

Release 0.1.0 passed 100,000 seeds and long runs of real processes, and still lost work when someone restored a backup, moved a
project into an excluded directory or ran `touch`. The checks had many faults, but users who only saved, renamed and deleted. Both
oracles also identified a version by its path, so they required the wrong outcome for a rename against an edit.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Judging renames | Two levels. Under random faults, a version may appear wherever the users' renames lead, and must be neither lost nor revived. After convergence, a table of races requires exact trees. | One exact oracle: whether a rename is a move depends on what the device had scanned, which no user sees. Exact races during the faults: most runs lose some device's state, which would excuse them. |
| Only a user's action is published | The simulator decrypts each segment on the wire. The checker counts the final history against the operations. | Final trees alone: a needless record harms only if it meets a concurrent change. The wire check caught `touch` in 3 of the first 10 seeds. |
| Rules with a threshold or a known starting state, such as a removed root | Scripts after convergence, in 0.3-3% of the runs each. | Random actions: the oracle cannot know whether a delete was captured before a filter began, so it would excuse the fault. |
| Bytes per published byte | In the transfer scripts, and for a whole run of the checker, which measured 2.8-3.5. | Every seed: its files have a few kilobytes, so checkpoints dominate. |
| New faults of the checker | Placed in the gaps between the old ones. | Drawing from all kinds: it changes every recorded plan and thins its faults. |

A seed took 0.41 CPU-seconds with the old users (1,000 seeds) and 0.44 with everything on (2,200 seeds), on a shared machine.

## What they found

Before the fixes, each script but the full grid and the lost row, which came after theirs, failed on its first seed. Selections and
restored backups failed within 70 seeds. These faults were new:

| Symptom | Cause |
|---|---|
| An ignored file was published. | The rules were reloaded between the swap of the ignore file and its index update, so the version that moved to a conflict copy was skipped. |
| A queued empty directory was removed after a rule came and went. | It left the queue but kept its row. |
| A stale file was published after a rebuild. | It was ignored during the rebuild; or a newer version, or a `touch`, came between its hashing and its match. |
| A wait succeeded before a change was published (P1). | A file that replaces a directory left the wait while its children's deletes were sealed. A file that was deleted just after its capture was not read again. |
| A deleted version returned. | A conflict copy's delete, which acts as a resolve, republished a main file that was saved later. |
| A rename under an invalid ignore file deleted files. | Without inode numbers, only one of several files of equal size and time was paired. |
| Deletes were undone long after write access had returned. | Rescans dated their changes from before the grant. |
| A restore shortly after a backup was published as edits. | The root marker advanced only in the background. |
| A folder stayed paused after a restore during a rebuild. | The backup had no root marker. |
| A rename just before a crash became a delete and a create. | Its source had a merged move that was not applied yet. |
| A delete inside a concurrently renamed directory was lost, in about 1 of 100 runs with races. | In one trace, the deleter merged the move while its delete was queued. |

## What they first avoided

Two scripts were narrowed because the device failed them: a recent disk image (1 of 2,200 seeds) and a random lost row (1 of 200).
Both are wide again; see [restores.md](restores.md) and [store-damage.md](store-damage.md).

## Where the new checks were wrong

- An edit followed by a void delete may vanish with it.
- A wait that fails claims nothing about the commits of the paths that it names, and no wait covers what a device publishes in
  reaction to a later merge.
- The interrupted download first limited each server to its share of 1 MiB/s. A chunk comes from 3 servers, and the download reached
  90 kB/s. Limiting the reader's downlink instead hid a [real fault](transfer-scheduler.md#slow-servers). Both scripts now run.
- The lost-row script first removed nothing: the row was not committed yet. Only its planted fault showed that.
- On several machines, the checker rejected a file between a rename and its follow-up, and a history that had followed its file.
- A conflict outside the selection is listed without files.
- A file that returns to a renamed directory's old name follows that rename again. A device that defers a rename shows newer
  versions beside the old name.
