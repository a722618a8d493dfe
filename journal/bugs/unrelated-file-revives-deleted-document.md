# An unrelated document revives deleted ones

**Found by:** an independent tester (a model).

**Symptom:** A user deleted `.psd` files whose newest versions were unread, and then moved a directory with another `.psd` file
into the folder. The daemon was running. All deleted files returned on every device, without a flag.

**Cause:** `LoadedDocuments.observeNewDocument` takes any new document whose change time precedes the daemon's start for a save
during the stop. The files of a moved directory keep their change times. `vanishedPaths` is computed at that moment, so it has
every unread version whose delete is still waiting.

**Fix.** Open.

**Tests:** `regressions/files/unrelated_file_revives_deleted_document.py`.
