# An offline save brought back a version that its author had replaced

**Found by.** A reviewer (a model), with `offline_save_revives_replaced_document.py`.

**Symptom.** A paused laptop deleted an unread document and later saved at its name. The version returned, although a colleague had replaced or deleted it.

**Cause.** A regression of [the fix for stale saves](deleted-unread-version.md). It published the content under a new dot at once.

**Fix.** It waits for a log barrier, and publishes nothing if another device has saved or deleted that node.

**Cost.** A restart before the reconnection forgets the version, which then stays deleted. A delete that arrives only in a checkpoint is not seen.

**Tests.** `DeletedUnreadVersionScenarioTest`, the rows with `remote-`; the script.
