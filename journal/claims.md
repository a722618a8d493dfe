# Claims

## Problem

The notice of an open document ends 100 s after its laptop goes offline. A claim must last for days, follow renames, survive a lost
index, and make the file read-only elsewhere. Read-only is also a synced permission, so the local mode must never reach the log.

## Where a claim is stored

| Option | Cost |
|---|---|
| A notice | Servers hold it in memory, for a connected device. |
| A signed object, like a milestone | Its own requests, repair and expiry on the servers, and no offline queue. |
| A record of the file's node ([the first plan](formats-of-0.2.md)) | Enters every view, capture and delete of that file. Listing claims needs a new table. |
| A record on a hidden node, at one home path | One row has all claims of a folder, so their number is limited to 1,000. |

The last is chosen. The merge, the checkpoints, the queue and the recovery journal already carry nodes that no path shows, and a COLLECT
already removes them. No rule of the tree changed, and no server code. The collector of hidden nodes skips an unexpired claim.

## The local mode

| Option | Why not |
|---|---|
| Install the flag like a version's, and filter it in the capture | The rebuild, the restore detection and each inheritance of permissions would need the same filter. A lost index loses the fact. |
| Mark the file itself, with the sticky bit or an extended attribute | Not on every platform, and a save by rename may copy only the mode. |
| Hide the flag in `SharedFileSystem`, with a list in `.flette/` | Chosen. The engine only sees a new change time, and so reads the file once more. |

`setPermissions` clears all write bits, and restores them by the umask: 0644 would return as 0664 under 002. `setOwnerWritable` changes
one bit, so no former mode is stored and none can be widened.

The list identifies a file by its path and by its inode. The path covers an application that saves by rename and copies the mode. The inode
covers a rename, also one that happens while the daemon is stopped.

## What the scenarios found

| Symptom | Cause |
|---|---|
| On Windows, the claimant's own `chmod a-w` never arrived | Without inodes, size and time identify a file, and the staged version had the same ones. Private files no longer match. |
| Seed 356: without inodes, two claimed files of equal size and time replaced each other's entry | An entry now stays with a file that is still at its path. An unclaimed read-only file with that size and time would still be mistaken for the claimed one, on a volume without inodes and birth times. |

A tester found [two more](bugs/claim-loses-renamed-directory.md).

`ClaimRaceScenarioTest` cuts the power at each write of a claim's life, and runs random histories on the three file system profiles.
`-Dflette.claimSeedCount=N` runs more. One of the first 400 failed, and 150 ran after its fix. The simulator's own seeds have no claims, and their digest did not change.

## Undecidable

| Two histories | Result |
|---|---|
| `cp` of a protected file; a new file and `chmod a-w` | Published as read-only, which widens no access. |
| `chmod a-w` of a protected file; any other change of its change time | Writable after the claim. If the daemon has seen `chmod u+w` first, the second `chmod` is the user's own. |
| After `chmod u+w`: an editor writes and restores the mode; a user writes and at once runs `chmod a-w` | Not published. |
