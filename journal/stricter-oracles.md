# Stricter oracles for renames

## Problem

Runs of the promise checker left six findings that nobody could explain, and a [review](reconciler-review.md) listed what the
oracles accepted without need. Both had one cause: the oracles took a rename for a delete and an unrelated create.

## The findings

| Finding | Wrong | Cause |
|---|---|---|
| A version was missing on three devices for 0.8 s, and in another run on one | Device | A rebuilding device published its user's rename as deletes, and the new names later. The first guess, an intermediate name that the checker rejected, was wrong. |
| A version was missing on a rebuilding device | Device | It removed a moved file's old name before it had the new one. |
| Two versions at an unexpected path | Checker | The rename of a file beats that of its directory, so an edit in the renamed directory can arrive in the old one. Only that rename's own target is accepted now. |
| A publication without an operation | Checker | The user removed a conflict copy while the same version took over the path, which acts as a resolution. It is accepted only if the next scan shows that. |

The checker saw the first kind only by accident, through a version that had followed an earlier rename.

## Changes, and what each found

| Change | Found |
|---|---|
| A rename no longer ends a version's obligation to be shown | The same three records had 52 distinct gaps, of up to 162 s, instead of 8. Nearly all were of the two kinds above. |
| On the wire, a rename's delete must not precede its new name | In 1% of the seeds: a target that replaces a directory, one that is still settling, and one that a full grid refuses. |
| A rename explains one move | In 0.6%: after a crash a move was published again. On real processes that had reverted a colleague's later rename. |
| A save explains one record | In 0.25%: after a restart, the removal of a conflict copy published a later save twice. Final trees had shown that in 1 of 10,000 seeds. |
| A plain rename must be a move; a delete needs a delete or a published save; only a marked record is a republication | Nothing. |
| The history is checked at the new path | Nothing. |
| The plan with clock jumps, on the new engine | A false rename. After the clock went back a day, a new file reused a deleted file's inode and seemed older than it. A colleague's edit then followed into the unrelated file. |

A check of the cause on the wire fails far more often than one of the effect in the final tree, which needs a concurrent change too.

## Where the stricter rules were wrong at first

- A file that moves to an ignored path is deleted, and a copy that is renamed over its main file has no other name.
- A rename is no move if an application is saving to the old name, or the device cannot read its root meanwhile.
- Two queued writes can have one content. The record belongs to the one at its path, or the second record has no explanation.
- If a file is renamed while another device edits and then deletes it, the renamed version survives although the edit replaced it.

## A planted fault that no check caught

Without its journal row, a merged move that a power loss interrupts looks like the user's rename, and is published to the path that
the file already has. That is harmless until another device has renamed or deleted the file meanwhile, so
`InterruptedMoveScenarioTest` does both.

`write-without-site-limit` had been caught by chance: below 2 s a slow site is hardly ever hedged. The test now also has longer delays.
`overlook-restored-backup` now disables every sign of a restore. Since the change count exists, neither 2,179 seeds nor
`BackupScenarioTest` notice the loss of the root markers' comparison alone. It has its own fault now, `overlook-old-root-marker`, which
`BackupScenarioTest.runningDeviceCatchesUpAndThenKeepsItsIndex` catches. The change count does not cover it: a tool that adds only missing files leaves that alone.

## What only 20 devices showed

Three runs of under ten minutes with 20 devices found faults that some 50 runs on one machine, with 3 or 4 devices, did not show.

| Symptom | Cause |
|---|---|
| Files jumped back to a directory's previous name. | A late duplicate of a follow-up beat a user's rename. |
| A deleted conflict copy returned. | A rename just after the copy's removal protected its version. |
| A version returned 44 s late, after its directory's delete. | Its republication waited while a sibling was live. |
| Deletes, and every wait behind them, took up to 333 s. | A new guard against a root's removal took steady deletes of conflict copies for one. |
| They still took up to 417 s. | Probably repeated `touch` prolonged a suspected restore. With a bound on that delay, [two stalls](open-violations.md) remained in 15 minutes. |

The checker almost missed the last: an operation's checks start at its acknowledgement, so a late one made them vacuous. It now limits
that time, which fails 22 waits of that run and none of five earlier ones. It also took its final scans before the last follow-ups.
