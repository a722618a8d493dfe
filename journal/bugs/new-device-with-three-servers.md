# With 3 of 10 servers left, no new device could be approved

**Found by.** An independent tester (a model), by reading the code.

**Symptom.** The files were readable from the 3 servers, but `approve` refused the device that was to read them.

**Cause.** The [majority rule](administration-in-partition.md) applied to every approval, also with `--force`.

**Fix.** `approve --force` of devices needs one server.

**Cost.** If the other servers are only cut off, the forced name may be approved there too.

**Test.** `regressions/load/new_device_with_three_servers.py`.
