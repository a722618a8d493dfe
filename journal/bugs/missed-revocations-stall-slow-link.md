# Missed revocations stalled a client on a slow link

**Found by:** an independent tester (a model).

**Symptom:** In a grid of 130 devices, 15 folders and 10 servers, a key backup from before 6 revocations was recovered over 2 Mbit/s. That
and every later `admin` command failed with "no confirmation within 15 s". A laptop with `download_limit = 256 kbit/s` that had missed 3
revocations did not get a small file within 240 s.

**Cause:** A revocation wraps a key for each device and folder, about 170 KB. `MembershipExchange` and each `ServerLink` download the
missing statements from all servers at once, in batches of 1 MiB, and a link is up only afterwards. `MembershipExchange` also ends after 15
s in total, whatever its progress, and keeps no part of a batch. By reading, 30 servers need 16 Mbit/s for that, and `backup run` and
`folder join` use the same exchange.

**Fix.** Open.

**Tests:** `regressions/load/missed_revocations_stall_slow_link.py`.
