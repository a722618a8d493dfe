# The loaded version of a document did not follow moves

Independent testers (models) found four cases. After a rename, a stale save replaced an unread version at the new path, or an unread
file that had taken the old path. A pin that stayed behind also sent the save of another file into the renamed one. `LoadedDocuments`
was keyed by path, and only swaps updated it.

Merged moves and local renames now pin the loaded version at the old path, to which an editor still saves, and copy it to the new one.
A local rename replaces the target's record. A save takes the pinned base only if the installed version is of the same file; otherwise
it is a new file, in conflict with the one at its path. An install under a name that its user had vacated is pinned too.

Tests: `LocklessEditorScenarioTest`, and the scripts `lockless_archived_document`, `lockless_document_renamed`,
`lockless_document_replaced_by_move` and `lockless_save_lands_in_other_file`.
