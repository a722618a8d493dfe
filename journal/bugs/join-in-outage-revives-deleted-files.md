# A join during an outage published deleted and replaced versions

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A laptop joined with an old copy while it reached 3 of 12 servers for 2 minutes. When the others returned, a deleted file came back on every
device, and an edited one was in conflict with its own predecessor.

**Cause.** The barrier completes from a checkpoint, but some retained segments are unreadable. `HistorySearch.startAttempt` gave up after 16 attempts, about
100 s, and completed normally. Each unmatched file then counts as new, and is queued although nothing can be published yet. The bases are not visited either,
so no file is withheld for its age.

**Fix.** A search that fails while a writer reaches too few servers does not count, so the rebuild continues after the outage. After 16 other failures any version
counts as possibly collected, and the unmatched files of a join are withheld. `DisplacedFileRecovery` had the same mistake, and now repeats a partial search; no test shows that case.

**Failed attempts and wrong guesses.** `listUnansweredServers` looked like the test for an outage, but names only written-off servers.

**Cost.** With 10 or more reachable servers and an incomplete log, or without write access, the old files are withheld until their user decides.

**Tests.** `JoinOutageScenarioTest`; `join_in_outage_revives_deleted_files.py`.
