# A half-working server stopped all collection

Found by an independent tester (a model).

**How it showed.** One server that could open no connection, or whose fsyncs failed, kept every server from freeing anything. It looked healthy.

**Cause.** A base needs the confirmation of each available server, and a server was available if it answered.

**Fix.** `FailureMonitor` finds a stalled disk, failing writes or a one-way cut. After 15 s the server reports it to its peers, which count it as missing
after `repair_after`, and to `health` and `grid status`. A failed lane is written every 5 s, so that one error does not last on an idle server.

**Cost.** A rescan of the logs on every peer when the state changes.

**Test.** `FailingServerTest.serverWhoseSyncsFailIsReplacedUntilTheyWork` and `singleFailedWriteMakesNoServerFail`;
`regressions/load/one_way_cut_stops_collection.py`.
