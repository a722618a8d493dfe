# Successive saves outside the selection conflicted with each other

**Found by.** An independent tester (a model), on real processes.

**Symptom.** One user saved a Photoshop document, or AutoCAD its backup, several times in an excluded directory. Every save became a version of one conflict. Nothing was lost.

**Cause.** The file and its row were removed 3 s after each acknowledgement, so the next save had no base.

**Fix.** A save of one of the `lockless_types` stays for 8 hours, unless it is part of an import. A file whose name differs only in the extension from such a
document, or from one with a lock file, stays as long as that document.

**Rejected.** Taking the device's own live version as the base. A scanner that finds its file name free again would then replace its earlier scan with no conflict.

**Regression.** Another independent tester (a model) showed that such a save kept the old name of a renamed directory. It now stays only while its version
is live at its path: `retained_excluded_save_keeps_old_directory.py`.

**Wrong guess.** The task's lane did not identify an import, because it is raised later. The lane of the seal does.

**Cost.** The space of those files is freed later, and `flette status` lists them meanwhile.

**Open.** A file of another type that is closed between its saves still conflicts, and so does a lockless document after a restart or a pause of over 8 hours.

**Test.** `ExcludedSaveScenarioTest` and `excluded_save_conflicts_with_predecessor.py`.
