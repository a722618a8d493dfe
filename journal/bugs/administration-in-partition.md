# A home that reached only outdated servers overrode the grid

**Found by.** An independent tester (a model), who read the fix of [the offline purge](offline-purge-after-cancel.md).

**Symptom.** In a partition, a raise of the retention became an immediate reduction, a purge beat a cancellation, an `unshare`
lost to an earlier grant, and a `create-folder` hid a live folder. Each command exited with 0.

**Cause.** Statements were checked only if no server had answered. One outdated server made them final.

**Fix.** A change needs a majority of the servers, before it is signed and when it is sent. Ends of access are sent at once but
fail without a majority. Draining, removing, replacing and readdressing servers needs none.

**Attempts.** The first fix ordered such statements by their signing time, which helps only if the outdated one is later. Requiring a majority
for `drain` too failed `drain_again_after_cancel.py`; a drain loses nothing, so it needs none.

**Cost.** Most administration stops while half of the servers are down, until they are removed or replaced.

**Test.** `regressions/load/retention_raise_in_partition.py`, `regressions/load/purge_in_partition.py`,
`regressions/load/unshare_in_partition.py`, `regressions/load/earlier_folder_in_partition.py`.
