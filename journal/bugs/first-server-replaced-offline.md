# A new grid could not be published after its first server was replaced offline

**Found by.** An independent tester (a model), who read the fix of [the offline purge](offline-purge-after-cancel.md).

**Symptom.** `publish` tried only the replaced server.

**Cause.** The first fix for outdated homes held back every offline statement until a published server answered.

**Fix.** A home that has created its grid sends its changes unchecked until it has once reached most servers.

**Cost.** None measured.

**Test.** `regressions/load/first_server_replaced_offline.py`.
