# A purge that no server had received deleted the reopened folder

**Found by:** an independent tester (a model).

**Symptom.** `purge-folder` is killed after it has signed the purge. No server has it, so a second administrator home lists the folder as not purged
and cancels the retirement, and users save again. The first home's next command, even `admin list`, sends the purge and exits with 0. The servers delete
the folder for good. `admin publish --merge` with the `membership` file of a home that has a `purge-folder --offline` does the same.

**Promise.** An outdated administrator home purges no folder in use, and an acknowledged version stays readable.

**Cause.** `AdminSession.publishMembership` saves the statement in `membership` before any server has it, and not as an offline change. The next session
sends it in its first exchange, without `StatementRebase`, and a purge is permanent in the merge. By reading, a connection that is lost between the
two exchanges leaves the same state, as do an unsent `milestone release` and `set-retention --force`. Only `offline-changes-v1.json` marks an offline statement,
so `--merge` takes it for a published one. 045537e3 has this too.

**Fix.** Every new statement is first stored as an offline change, and is settled only by an exchange that has reached a server. A rebased statement is not stored before that at all, since its original still is.
`--merge` [takes no statement from its file](merge-sends-unchecked-change.md).

**Cost.** From the code: two more small writes per change. An interrupted `drain` or `set-address` waits for a majority, unless it is repeated. A statement that one server has received takes effect when that server returns, as before.

**Tests.** `regressions/load/unsent_purge_deletes_reopened_folder.py`, also with `merge`.
