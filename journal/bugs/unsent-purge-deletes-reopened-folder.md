# A purge that no server had received deletes the reopened folder

**Found by:** an independent tester (a model).

**Symptom.** `purge-folder` is killed after it has signed the purge. No server has it, so a second administrator home lists the folder as not purged
and cancels the retirement, and users save again. The first home's next command, even `admin list`, sends the purge and exits with 0. The servers delete
the folder for good. `admin publish --merge` with the `membership` file of a home that has a `purge-folder --offline` does the same.

**Promise.** An outdated administrator home purges no folder in use, and an acknowledged version stays readable.

**Cause.** `AdminSession.publishMembership` saves the statement in `membership` before any server has it, and not as an offline change. The next session
sends it in its first exchange, without `StatementRebase`, and a purge is permanent in the merge. By reading, a connection that is lost between the
two exchanges leaves the same state, as do an unsent `milestone release` and `set-retention --force`. Only `offline-changes-v1.json` marks an offline statement,
so `--merge` takes it for a published one. 045537e3 has the same code.

**Fix.** Open.

**Tests.** `regressions/load/unsent_purge_deletes_reopened_folder.py`, also with `merge`.
