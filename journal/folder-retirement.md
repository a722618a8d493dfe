# Retiring a folder

Servers free only what a checkpoint no longer lists, and only a device writes checkpoints. A folder that no device had
joined therefore kept its space for ever. Only the last option was built.

| Option | Problem |
|---|---|
| The administrator signs an empty checkpoint | Verification exists to refuse a checkpoint that omits live versions. |
| One statement with a deadline, like a reduction of the retention | A server that is down during the cancellation, or whose clock is wrong, deletes live versions. Eight such servers can lose them. |
| A reversible retirement, and a permanent purge a day later | It takes a second command. Chosen, because no server's clock or view decides anything. |
