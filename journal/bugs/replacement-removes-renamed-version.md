# A replacement removed the version that a colleague had renamed

**Found by.** Reviews of the [undecidable cases](../undecidable-cases.md#renames) (a model): E5, E6 and E15.

**Symptom.** A colleague renamed `b.txt` to `c.txt`, or `D` to `E`. Concurrently a user ran `mv x7.new b.txt`, or `rm -r D` and created `D` again with all its file names.
The user's files arrived at the new names, and the renamed versions left every working copy.

**Cause.** Both actions counted as an application's save, since they make the same calls.

**Fix.** Where the evidence fits both, the outcome keeps both versions.

| Case | Is a delete and a new node if |
|---|---|
| A file with another extension is renamed over another | Its content was captured with a time over 1 s before the rename. The times come from the disk, so a slow or offline device decides alike. |
| A directory has another identity | No former file has survived, and one is missing or has other bytes. |
| A directory without inode numbers, at the first scan or a poll | It has entries, and none has the name, or the size and time, of a former one. |

**Failed attempt.** Comparing only sizes and times made `cp -r` of the same bytes a re-creation, which conflicted with a colleague's edit (`TimestampScenarioTest#copyWithTheSameBytes*`).

**Regressions,** found by an independent tester (a model). A re-created directory lost a colleague's concurrent `chmod 700`; it now names the replaced one as a source.
The delete of a conflict's main file is a choice, so replaced and deleted versions returned (`slow_save_revives_conflict_versions.py`); the first two rules now omit a file in conflict, and a directory with one. The first repair saw only the 32 sampled files.

The second rule [includes a directory with a conflict](conflict-makes-recreated-directory-a-save.md). It lets [the save of a bundle undo concurrent changes](bundle-save-undoes-concurrent-changes.md).

**Not changed.** A source that is younger than 1 s, or was never captured, is every atomic save. Keeping both files there would stop all such edits from following a rename.
A directory without inode numbers that returns empty, or with a former name and its old birth time, equals ordinary deletes and edits.

**Cost.** A saved bundle, and a save whose temporary file rests for over 1 s, stay at the old name in such a race, beside their renamed predecessors. The history lists them as deleted and created.
A colleague's edit of a file that the bundle's save rewrote unchanged is a conflict. Such a save is captured 1 s later.

**Tests.** `ReplacedDirectoryScenarioTest#recreatedDirectoryInherits*`, `OverwritingRenameScenarioTest#slowSaveOfAConflict*`, `OverwritingRenameScenarioTest#ownFile*`, `DirectoryReplacementScenarioTest#directoryWithAllFormerNames*`, `UndecidableCaseScenarioTest#recreatedDirectory*`.
