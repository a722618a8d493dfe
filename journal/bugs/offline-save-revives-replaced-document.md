# An offline save revives a version that its author has replaced

**Found by:** an independent tester (a model).

**Symptom:** A paused laptop deleted an unread `.psd` version, and created a file with its name 35 s later. Meanwhile the author
replaced or deleted that version. It returned on every device, as a side of a conflict.

**Cause:** `DeletedUnreadVersions` publishes the content again as a new version, which no concurrent edit or delete of the original
supersedes. It decides from the local index, which lacks the author's change.

**Fix.** Open.

**Tests:** `regressions/files/offline_save_revives_replaced_document.py`.
