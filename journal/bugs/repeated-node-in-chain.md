# A directory that was moved below itself stopped the daemon at every start

**Found by.** Two independent testers (models), on real processes: one in random online work, one in an upgrade.

**Symptom.** The daemon exited with "segment ... is invalid: a chain has the same node twice", and again after each start. Nothing
of that device was published again. It took `mv Project Photos/` while a colleague's `mv Photos Project/` was being installed, or an
upgrade with a queued `mv Tinghus 2026; mkdir Tinghus; mv 2026 Tinghus/`.

**Cause.** A directory's rename is installed file by file, so two rows show its node meanwhile. A move of one below the other built a
chain with that node twice. The migration did the same, because it shows the moved node at its old path, which was the new parent.
The operation was stored at once, but only the seal validated it, and the codec's exception counted as a defect.

**Fix.** Two rules.

1. `NodeOperation.toEncodable` is applied wherever an operation is created or read from the index. The outer occurrence of a repeated
   node becomes an implied directory with the same name and permissions, so the record has the path that its user chose. Its ID
   is derived from both links, so the operations of one rename agree on it, also those that an earlier release has stored. An overlong
   source path loses its outermost names, as a chain already did.
2. A segment that cannot be encoded fails with an `IOException`. Its lane then checks each unit alone, and reports the invalid ones as blocked
   while the others proceed. A link with an empty target, which macOS allows, took this path to the same crash.

**Rejected.** Dropping the outer link is simpler, but changes the path: `Tinghus/2026` would be published as `2026`. A check in each
caller of `new Chain`, as the report suggested, would not have repaired the homes that already have such an operation.

**Cost.** One small hash map per captured or loaded operation; not measured. No format change.

**Tests.** `UnencodableOperationScenarioTest`, `ChainTest`, and the simulator's script `MOVE_DURING_INSTALL`, which finds the planted fault
`repeated-node-in-chain`. Scripts: `opposite_directory_moves_crash_daemon.py`, `queued_nesting_crashes_upgraded_daemon.py`,
`nested_directory_races.py`, and `crashed_home_starts_after_upgrade.py` for homes that 045537e3 has left in each crash.
