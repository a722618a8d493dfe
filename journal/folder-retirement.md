# Retiring a folder

Servers free only what a checkpoint no longer lists, and only a device writes checkpoints. A folder that no device had
joined therefore kept its space for ever. Only the last option was built.

| Option | Problem |
|---|---|
| The administrator signs an empty checkpoint | Verification exists to refuse a checkpoint that omits live versions. |
| One statement with a deadline, like a reduction of the retention | A server that is down during the cancellation, or whose clock is wrong, deletes live versions. Eight such servers can lose them. |
| A reversible retirement, and a permanent purge a day later | It takes a second command. Chosen, because no server's clock or view decides anything. |

One run on 12 server processes had 133,000 files of 1,000 bytes, all in a base checkpoint, and no joined device. Within 15 s of the purge, the servers'
directories shrank from 478 to 11 MiB. Before that, `folder join --dry-run` of a copy took 11 s from the log and 14 s from the base,
also with a heap of 256 MiB. It keeps every local path in memory.
