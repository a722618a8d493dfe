# A rename was missed, or the wrong rows followed it, if its old name was used again

**Found by.** Independent testers (models), on real processes. U61 was a simulator find of the same cause.

**Symptom.** After `mv plan.dwg issued.dwg` and a later new `plan.dwg` during a stop, a colleague's edit conflicted with the unrelated drawing
(`stopped_rename_into_reused_name.py`). `mv Current Old; mv Next Current` did the same to directories, also with a running daemon
(`directory_rotation_invents_conflict.py`). A new file in the reused name moved to the renamed directory (`new_file_moves_to_renamed_directory.py`).

**Cause.** Names and birth times decided what only identity can. A file's old name had to be unused. A directory that was renamed to the
old name has an old birth time, so it looked like the save of a bundle, and every row looked younger than it.

**Fix.**

- A successor's time is that of its arrival: its change time if it is older than the rename, and else its birth time.
- A file's rename is a move if its successor arrived over 1 s later, as on a running device, and its new name lacks the old stem. A replaced file that the first scan finds waits for that scan's end.
- A successor that is another indexed directory is no bundle, unless it has the name of a temporary one.
- A row moves with its directory if its entry is found at the new path, or another entry has its old one. Names and times decide only without such evidence.

**Failed attempt.** The first fix ignored the new name, and changed a test's expectation for a locked document. A reviewer (a model) showed that the arrival is
only an upper bound: two saves that each move the old file to `Backup/` leave the same disk, and their conflict was hidden (`stopped_backup_save_hides_conflict.py`).
The expectation is restored.

**Remains.** So during a stop, `mv plan.dwg Issued/` and a later new `plan.dwg` count as one save. A colleague's edit conflicts with the new file, and every version stays in the working copies.
The same can happen under an unrelated name if the file's directory is renamed in that stop too (`reusedFileNameInARenamedDirectoryIsNoSave`, an expected failure; not traced).

**Cost.** Up to two blocking `stat` calls for each row that would otherwise stay in the successor. An atomic save from before a start is published after the first
scan. Not measured. No format change.

**Tests.** `StoppedDeviceScenarioTest`, `StoppedDevicePropertyScenarioTest`, and the former expected failure
`ReplacedDirectoryScenarioTest.copyBesideADirectoryStaysInItsRenamedParentIfBothNamesAreUsedAgain`.
