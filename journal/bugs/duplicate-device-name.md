# A device name that was approved twice passed one laptop's folders to another

**Found by.** An independent tester (a model), on real processes.

**Symptom.** An outdated home approved a second key under an enrolled name. That key became the member, and got the first one's
grants and, at the next rotation, its folder keys.

**Cause.** Grants named a device and not a key, and the outdated statement had the lower sequence.

**Fix.** The rebase drops an offline enrollment of a taken name. For two homes on different sides of a partition, grants and
wrapped keys carry the device's fingerprint, and the sequence is at least the signing time.

**Cost.** 34 bytes per grant and wrapped key. Grants of earlier releases have no fingerprint, and apply by name.

**Test.** `ConcurrentAdministrationTest`, `regressions/load/duplicate_device_name.py`.
