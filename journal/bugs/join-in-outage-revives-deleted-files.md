# A join during an outage published deleted and replaced versions

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A laptop joined with an old copy while it reached 3 of 12 servers for 2 minutes. When the others returned, a deleted file came back on every
device, and an edited one was in conflict with its own predecessor.

**Cause.** The barrier completes from a checkpoint, but some retained segments are unreadable. `HistorySearch.startAttempt` gives up after 16 attempts, about
100 s, and completes normally. Each unmatched file then counts as new, and is queued although nothing can be published yet. The bases are not visited either,
so no file is withheld for its age.

**Fix.** Open.

**Tests.** `join_in_outage_revives_deleted_files.py`.
