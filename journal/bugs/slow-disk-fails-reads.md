# A slow disk that made progress failed its reads

**Found by.** An independent tester (a model), who read the fix for stalled disks.

**Symptom.** With 3 servers left, one of which took 500 ms per read, fewer than 90 of 500 files arrived in 90 s.

**Cause.** The timeout that the fix for stalled disks had added covered a whole request, with its time in the queue.

**Fix.** A read times out only if no range has been read for 10 s.

**Cost.** One stalled read beside others that progress is only hedged, not failed.

**Test.** `regressions/load/slow_disk_fails_reads.py`.
