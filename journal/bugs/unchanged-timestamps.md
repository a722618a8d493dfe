# A save that changed no timestamp was never published

**Found.** By an independent tester (a model). On exFAT a write that restored the modification time, and on tmpfs a write through
a mapping, stayed on the device.

**Cause.** An event made the scan compare content only on a file system without change times. exFAT reports the modification time
as the change time, and tmpfs updates neither for a page that was read first.

**Fix.** inotify's close after writing is an event of its own, after which the content is compared. So is any event for a file
whose two times are equal.

**Cost.** A file that is opened for writing and closed unchanged is hashed once.

**Test.** The regression case `unchanged_timestamps`, which needs root. `LinuxFileSystemTest` checks the event.
