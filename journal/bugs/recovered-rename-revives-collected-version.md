# A recovered rename published a version that had been replaced and collected

**Found by** an independent tester (a model), on real processes.

**How it showed.** A directory was renamed offline, and a colleague edited a file in it. After the retention, the index was lost.
The replaced version returned at the new name, and the edit stayed at the old one or became a conflict.

**Cause.** A record of a move has only a dot, and `LostChanges` found its file only through the retained history.

**Fix.** Without that version, the file is the live one that the dot created, or else the one with the same name in the source of the
directory's move. Its move is recovered, and the local file is matched as a replaced version. If the file is deleted, the rename still survives.

**Test.** `CollectedQueueScenarioTest#recoveredRename*` and `lost_index_rename_revives_collected_version.py`.

**Cost.** None.

**Still open.** Nothing identifies a file that was renamed by itself if its collected version was an edit, or one that a colleague
deleted from the renamed directory. Such a version still returns.
