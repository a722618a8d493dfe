# A file above the size limit hung every wait

**Found.** By an independent tester (a model). After `truncate -s 129G`, `wait` ended only by its timeout, and no path was listed.

**Cause.** The limit was checked in the upload, whose error counted as a rejection by the grid and was retried.

**Fix.** The capture checks the size, and the path is listed as one that cannot be synced.

**Test.** The regression case `oversized_file_hangs_wait`.
