# The writer probe can fail a non-blocking open

An independent tester (a model) saw 3 of 22,150 calls of `open(O_WRONLY | O_NONBLOCK)` fail with `EAGAIN`. Linux tells an unprivileged
process about writers only by refusing a read lease, and refuses such an open while the lease exists, which is between two consecutive system calls.

No fix was built. Reading `/proc/*/fd` instead would cost time per process at every save, and would miss other users' writers, which could lose a version.
Counting inotify opens and closes would miss handles that predate the watch, and the kernel merges equal events. Fewer probes would make the failure rarer, not impossible.

It is now a [limit](../undecidable-cases.md#the-writer-probe).
