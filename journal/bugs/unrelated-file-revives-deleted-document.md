# An unrelated document brought deleted ones back

**Found by.** A reviewer (a model), with `unrelated_file_revives_deleted_document.py`.

**Symptom.** Every unread lockless document whose delete was pending returned when an old one was moved in.

**Cause.** A regression of [the fix for stale saves](deleted-unread-version.md). An old change time passed for a save during the stop, and the absent documents were
listed only then.

**Fix.** They are listed at the start, and a save explains only the single one in its own directory.

**Cost.** One `stat` per unread version at the start.

**Tests.** `DeletedUnreadVersionScenarioTest#severalDeletes*`; the script.
