# Retries of a refused save filled the other servers

Found by an independent tester (a model).

**How it showed.** With one of 10 servers full, 10 MB of saves left 30 MB of garbage every 15 s.

**Cause.** Each retry wrote a new pack to all servers at once, and 9 stored it.

**Fix.** A write that needs a server which has refused shares goes there first, and ends if that refuses again. Counting such a server as unreachable
was rejected, because deletes must still pass. `FullGridScenarioTest` had relied on the garbage to give two servers room.

**Cost.** One more round trip for the first save after a refusal.

**Test.** `ServerFaultScenarioTest.retriesOnAFullGridLeaveNoFurtherGarbage`.
