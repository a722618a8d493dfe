# A directory that is moved into the folder revives documents that were deleted during the last stop

**Found by.** An independent tester (a model), with `moved_in_directory_revives_deleted_document.py`. 0b4be7ca passes, so it is a regression of d3f15c39.

**Symptom.** An unread `.psd` file is deleted while the daemon is stopped, and that delete is published. At any later time of that run, a directory with any older `.psd` file is moved into the folder. The deleted file returns on every device.

**Cause.** `LoadedDocuments.observeNewDocument` takes every file whose last change precedes the start for one of the stop, but the move of a directory changes none of its files' times.
`vanishedPaths` outlasts the first scan, and no longer requires the same directory.

**Fix.** The new file's directory must be in the first scan (a59d0267). Its cost is not measured. See [the rule](deleted-unread-version.md).
