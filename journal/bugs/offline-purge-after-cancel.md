# An offline purge deleted a folder that was in use again

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A copy of the administrator home had seen a retirement but not its cancellation. Its `purge-folder --offline` was
sent by the next command, and every server dropped the folder, with saves made after the cancellation.

**Cause.** The purge was checked only against the local copy, and is permanent in the merge.

**Fix.** Offline statements stay in the home. The first command that reaches a server fetches the newest statements without
sending them, and `StatementRebase` signs each again only if its subject is unchanged. A purge also needs all but 9 servers,
because any save under a cancellation is on 10.

**Attempts.** A rule in the merge cannot work: a server that gets the purge before the cancellation has already deleted the data.
Replaying the command line was rejected, because `remove-server 7` or a device name may mean another key by then.

**Cost.** No purge while 10 servers are down. One more file in the administrator's home. Invitations and backups omit offline
changes.

**Test.** `ConcurrentAdministrationTest`, `regressions/load/offline_purge_after_cancel.py`.
