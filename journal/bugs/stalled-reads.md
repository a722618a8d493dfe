# A read from 3 stalled servers was never hedged

Found by an independent tester (a model).

**How it showed.** With the reads of 7 servers stalled, some readers lacked files after 120 s.

**Cause.** A request is compared with those that have finished. None had, and the pings were answered.

**Fix.** The [ping reports the disk](stalled-disk-blocks-save.md), and a server fails a read after 10 s.

**Cost.** A disk that needs over 10 s for a read serves none.

**Test.** `ServerFaultScenarioTest.readAvoidsSevenStalledServers`.
