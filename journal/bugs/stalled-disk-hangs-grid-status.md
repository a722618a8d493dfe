# One stalled disk hung `grid status` and `grid verify`

Found by an independent tester (a model).

**How it showed.** Neither command printed anything in 60 s.

**Cause.** A status looks at the volumes first, and the commands wait for every server.

**Fix.** After 10 s the server answers with the state `failing` and the cause. Its reads fail then too.

**Cost.** None.

**Test.** `FailingServerTest.statusNamesAServerWithAStalledDisk`.
