# `approve --replace` removed a running server of another release

Found by an independent tester (a model).

**How it showed.** With a mistyped number during an upgrade, the command exited with 0.

**Cause.** The refusal of the protocol version counted as no answer.

**Fix.** It counts as a running server.

**Cost.** None.

**Test.** `regressions/load/replace_running_old_server.py`.
