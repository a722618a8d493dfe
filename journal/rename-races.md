# Renames that race with scans, saves and conflicts

## Problem

After [renames](renames.md) became moves, 15 of 10,000 simulator seeds failed. Sweeps of 30,000 to 60,000 seeds, and stricter checks
that were added meanwhile, showed about 25 causes. None was in the merge. Nearly all were in how one device relates the two halves
of a rename, or a conflict copy to its owner. `RenameRecoveryScenarioTest` and `RenamedConflictScenarioTest` have the cases.

## Rules

| Rule | Failure without it |
|---|---|
| A rename protects no deleted copy, and a directory leaves the conflicting file of its name behind. | A deleted conflict copy returned at the new path. This was a third of all failures. |
| Every observation proposes candidates: a removal event, a scan, a deferred scan and a read. | The two names were scanned in different lanes, the new one first, and it was published as a new file. |
| A directory is indexed before it is published, also if it replaces a file. | It was not scanned meanwhile, so a file that had moved into it was deleted. |
| A delete waits for any unpublished file with its last inode, until that is acknowledged. | After an edit and a rename on a full grid, only the delete succeeded. |
| An edit waits for the move of its path. | Another device's delete of the edit counted as concurrent with the move, and was undone. |
| A reader keeps a moved file or copy until the new path shows it, unless another version needs its name. | It was under neither name during the download. |
| A probe that fails is repeated, and waits for running steps if only the children identify a directory. | One read error, or a restart during an install, turned the move into a delete and a create. |
| A removed copy stores the base of its owner. | Its removal published a later version again, even one that another device had deleted. |
| Whatever moves with a row gets a task and a key at the new path. | A spooled save was published at the next start, and a committed one blocked its old name until then. |
| While some directories have no watch, each event also polls them. | Only one name had an event, and the other was found up to 10 s later. |
| A download is abandoned if the file already shows its version. | The swap consumed nothing and was planned again, 2,500 times per second. |
| A directory that a scan marks as removed is read at once. | A stale mark made the delete of one child count as the directory's. |

## One set of candidates

Two classes matched vanished files to new ones, each with a hash set per file: 72 MB during an import of 400,000 files. One kept
every new file until the folder was idle. Two sorted maps now serve both uses, and a new file leaves with its change.

## Wrong guesses

- Claims need not consume a source, but reads must still register targets. Without that, a stale scan of a blocked target released
  its delete.
- "The target gets one task from each source" ended every wait of one file. A file and its copy recreated that task for each other
  forever, so a waiter now remembers the task and not its path.
- Rows that are marked as removed seemed to identify the children that were deleted before their directory's rename. A scan that
  finds the old name first marks them all.
- Indexing a directory with the base of the file that it replaces let a rename of the directory move that file. Such a rename is
  now no move.
- A file's rename first protected only its main version. Its live sibling then looked like an edit that had replaced that version,
  so a concurrent delete won: 1 of 100,000 seeds. The move names the conflict copies again.
- Equal files in two scripted races cannot be told apart without inode numbers. The script now gives them different sizes there.
