# Restores lifted owner-only restrictions

**Found by** an independent tester (a model): `restored_version_loses_owner_only.py`, `restore_exposes_surviving_directory.py` and `paged_restore_exposes_owner_only_directory.py`.
The manual named the directories above a milestone.

| Symptom | Cause | Fix |
|---|---|---|
| A deleted or moved file returned without its later `chmod 600`. | The permissions were those of the version. | The node's last owner-only flag applies too. |
| A directory that only its files imply lost mode 0700, also in milestones. | It has no version to carry the mode. | `PointInTime` gives it one. |
| Above 150,000 paths a directory got the default mode, or lost its name to a file. | A moved file can be on an earlier page than its directory. | `PagedRestore` restores all directories in a first pass. |
| A deleted directory above a milestone's root got the default mode. | Neither the milestone nor the retained history has it. | It is created owner-only, with a warning. |

A second model showed with `restore_lifts_later_restriction.py` that the first row missed milestones and changed extensions. Every milestone restore into a working copy now
reads the history of its time, and a deleted version is restricted if an owner-only file below the root has got its content since. At first an older private copy counted too
(`restore_restricts_file_with_private_copy.py`), and then still a newer one. Now the owner-only file must also have been saved with the deleted version's modification time, or name a
source, as the SAVE of a rename does. `cp -p`, `chmod 600` and `rm` leave the same records as a move without inode numbers, so that file returns owner-only.

**Remainder.** A milestone that was created before this fix lacks the mode of an implied directory.

**Cost.** A restore of more than 150,000 paths reads the history twice; not measured. No format change.

**Tests.** `RestorePlanScenarioTest`: `#restoredEntryKeepsALaterRestriction`, `#newerPrivateCopy*`, `#impliedDirectory*`, `#expiredDirectoryAbove*`; `PagedRestoreTest`.
