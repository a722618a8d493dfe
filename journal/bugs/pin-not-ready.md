# `pin` reported files as ready that were absent

**Found by.** An independent tester (a model), with `pin_ready_after_directory_rename.py`, `pin_ready_for_excluded_directory.py` and `pin_ready_without_link_target.py`.

**Symptom.** "Ready for offline use" for a directory that was renamed during the download, an excluded one, a link, or one that had just received absent files.

**Cause.** Readiness was "no missing synced file at the typed path, in the index".

**Fix.** The count first waits for local renames, and fails for a path that is gone, not synced or a link. It is repeated if it finds nothing missing. Excluded files
below the path are counted, and replace the message.

**Cost.** The last count reads the subtree twice. A link can no longer be pinned. The JSON has a new `excluded_count`.

**Tests.** `PinScenarioTest#pathThatWasRenamed*`, `#ignoredPath*`, `#linkIsRefused`, `#usageIncludes*`; the scripts.
