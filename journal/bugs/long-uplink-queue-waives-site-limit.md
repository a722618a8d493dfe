# A long queue on a slow uplink waives the site limit

**Found by.** An independent tester (a model), on real processes.

**Symptom.** The writer's uplink to the second site carries 64 kbit/s and queues 12 s. Versions are acknowledged with all 10 holders at the first site: in 1 of 2 runs,
and in 2 of 3 on 77487081. One run each with queues of 2, 4 and 8 s kept the limit.

**Cause.** Traced with a build that logs each write. The writer's own upload fills the queue, and its TCP acknowledgements wait there too. All six connections to the site then receive no byte for
`StallDetector.RESPONSE_TIMEOUT` and close, and new ones time out after 5 s. The writer sees the same as in an outage. It waived the limit even in a run that the script passed.

**Fix.** Open. An attempt failed: with a timeout of 30 s, two runs had no waiver. But a save during a real outage then took 33 to 40 s, and `SiteScenarioTest#droppedUploadsToOtherSites*`
requires less than 16. It would also slow every other detection of a failure, and only move the threshold.

| Option, by reading | Why not |
|---|---|
| Keep the writer's queue short | One smallest slice for each of 3 servers is already 12 s on this link, and other programs can fill it too. |
| Count the kernel's acknowledged bytes as progress | A paused server's kernel acknowledges too, and a single connection still waits 12 s for its turn. |

**Cost.** None, since the code is unchanged.

**Test.** `long_uplink_queue_waives_site_limit.py`.
