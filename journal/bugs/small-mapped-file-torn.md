# A small file that was written through a mapping was published torn

**Found.** By an independent tester (a model). Another device received states that a mapped 900 kB file never had.

**Cause.** A file below 1 MiB was read once, and unchanged timestamps counted as proof. A write to a dirty page changes none.

**Fix.** A small file that is read in spite of its writers is read twice, and must have the same hash both times.

**Cost.** A small file that changes during every read is published only once it pauses.

**Test.** The regression case `small_mapped_file_torn`. A read on the simulator is atomic, so no scenario can show it.
