# A server with no free byte could not start

Found by an independent tester (a model).

**How it showed.** It exited with an SQLite I/O error, so it served no reads.

**Cause.** Opening the index writes, and only devices had a reserve file.

**Fix.** A server keeps 4 MiB in `data/reserve`, and deletes the file if a start finds less than that free.

**Cost.** 4 MiB per server. It needs one earlier start with free space.

**Test.** `regressions/load/restart_without_free_space.py`.
