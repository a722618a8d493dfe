# A long queue on a slow uplink waives the site limit

**Found by.** An independent tester (a model), on real processes.

**Symptom.** The writer's uplink to the second site carries 64 kbit/s and queues 12 s. Versions are acknowledged with all 10 holders at the first site: in 1 of 2 runs,
and in 2 of 3 on 77487081. One run each with queues of 2, 4 and 8 s kept the limit.

**Cause.** From reading the code: the queue exceeds `StallDetector.RESPONSE_TIMEOUT`, so servers that receive uploads count as unreachable.

**Fix.** Open.

**Cost.** None, since the code is unchanged.

**Test.** `long_uplink_queue_waives_site_limit.py`.
