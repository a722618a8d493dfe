# A stalled server ran out of heap

Found by an independent tester (a model).

**How it showed.** It exited after about 550 reconnections of uploading devices.

**Cause.** The request budget is per connection, and queued writes outlive their connection.

**Fix.** Each lane queues at most 128 MiB, and takes no write while a batch is 10 s old.

**Cost.** An overloaded server refuses writes, which go to another server or are retried.

**Test.** `FailingServerTest.stalledDiskQueuesNoFurtherWrites`.
