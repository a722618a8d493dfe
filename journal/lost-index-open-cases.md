# Open: four queued changes that a lost index misreads

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A queued `chmod` alone is dropped. `mv new old` revives the replaced file. Saves and deletes do not follow a
colleague's rename. A rename with a save revives a version that a colleague deleted, which is a regression from recovering the
moves of edited files.

**Cause.** Read from the code. `shown-v1` has no permissions and one record per path, and is searched only at a version's present
path. A recovered move protects the old version, and its edit finds no live base.

**Fix.** None was attempted.

**Test.** Expected failures in `regressions/files/`: `lost_index_drops_queued_chmod.py`, `lost_index_revives_overwritten_file.py`,
`lost_index_changes_miss_remote_rename.py`, `lost_index_rename_revives_deleted_base.py`.
