# A deleted file returns after a directory and its subdirectory are renamed together

Found by an independent tester (a model), in the record of a load test.

**Symptom.** Offline: `mv Draft Final; mv Final/Plans Plans`, within 1 s or while the daemon was stopped. A colleague's concurrent delete in
`Draft/Plans` was undone, and a new file of theirs went to a revived `Final/Plans`.

**Cause.** Both renames were proposed from the old rows. The parent's went first and moved the child's source row, so the child's was rejected, and its
target was remembered as no rename. Its files then moved one by one, and such moves win against a delete.

**Fix.** A rejection is not remembered if a source has lost its row. The next scan finds the inode at the source's new path. Only a path with a row is
proposed, so the same proposal cannot repeat. Making the parent wait for the child was considered, but it needs another wait, and files already use a second proposal.

**Tests.** `NestedRenameScenarioTest`, in which 7 of 21 cases failed; `subdirectory_move_revives_deleted_file.py`.

**Cost.** The subdirectory's rename is recorded about 1 s later.
