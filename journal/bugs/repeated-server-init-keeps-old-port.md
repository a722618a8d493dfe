# A repeated `server init` silently kept the old port

**Found by.** An independent tester (a model), on real processes.

**Symptom.** `server init` runs with a mistyped port, and again with the right one. Both succeed without a message. The request has the new port and `server.conf` the old one, so the approved server is unreachable.

**Cause.** A repetition rewrites the request, but keeps an existing `server.conf`, and did not say so.

**Fix.** The command names the `listen` value that it keeps and the file to edit, if its arguments ask for another.

**Option.** Rewriting the file, or failing. Either would break the repetition of an unchanged command after the operator has edited `listen`.

**Cost.** The operator still has to edit the file. From the code: a repetition now fails if `server.conf` is invalid.

**Tests.** `AdminCommandTest#repeatedServerInitNamesTheListenAddressThatItKeeps`; `regressions/files/repeated_server_init_keeps_old_port.py`.
