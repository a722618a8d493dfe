# A claim or a chmod ends the protection of a lock gap that began during a stop

**Found by.** An independent tester (a model), with `claim_hides_lock_gap_of_stop.py`. 0b4be7ca has it too.

**Symptom.** A document's first lock file comes and goes during a stop. After the start, a colleague claims, saves and releases the document. The stale save under the returned lock file replaces that version, with no conflict. A local `chmod` has the claim's effect.

**Cause.** `UnreadVersions.mayHaveMissedLock` requires that the row's last change precedes the start, and a change of the mode advances that time.

**Fix.** The file's modification time counts too (707bcbfc). [The earlier bug](deleted-unread-version.md) has the rule and its cost.
