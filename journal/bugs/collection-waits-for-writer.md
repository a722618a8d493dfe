# Collection waits for a writer (open)

Found by an independent tester (a model): `regressions/load/collection_waits_for_writer.py`.

**How it shows.** The last writer deletes a file and goes offline before its next checkpoint. The servers keep the shares until a writer returns.

**Cause.** Only a checkpoint says which ranges are dead. Writing one needs the folder key, and trusting one needs write access: a wrong checkpoint deletes files everywhere.

**Options, by reading; none was built.**

| Option | Why not |
|---|---|
| Read-only devices write checkpoints | They could then delete files. It does not help if no device is online. |
| A checkpoint before a delete is acknowledged | Its cost grows with the folder, against I9. |
| A checkpoint at an orderly stop | It would pass the script, but not help a laptop that is closed or loses its network. |
| Commits name the ranges that they free | Other versions, and concurrent ones, may use them. It changes the protocol. |

Only the last option needs no device after the delete, so only it would keep the promise. A server could then drop the references of the segments and base groups in that commit's context, and leave those of concurrent ones.
That needs a reference count per range in the writer's index, and a new protocol version. A second review by reading found no way within protocol 4, and built nothing either.

**Fix.** Open. A third reading found no small change either. The manual keeps the promise, and links to the known issue.

**Cost.** None, since the code is unchanged.

**Test.** The script, an expected failure.
