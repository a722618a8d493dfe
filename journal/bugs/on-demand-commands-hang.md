# `pin` and `free` waited without a message

**Found by.** An independent tester (a model), with `on_demand_commands_hang.py`.

**Symptom.** `pin` in an unshared folder, and `free` with a missing root, did not return.

**Cause.** They waited for the log and for a scan, which such a folder never completes.

**Fix.** Both first check the access and the root marker, as does each count of a waiting `pin`, and fail before any change.

**Cost.** None. A root that vanishes during a `free` still makes it wait.

**Tests.** `PinScenarioTest#commandsFailWithoutTheRootMarker`, `#retiredFolder*`; the script.
