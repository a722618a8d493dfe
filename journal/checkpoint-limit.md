# Checkpoint 65 is refused while a server is down

Known from the design of retention, and shown on real processes by an independent tester (a model).

**How it shows.** With a retention of 1 s and one server down but not yet missing, the servers refuse a folder's checkpoints after the 64th.
Writing resumes when that server returns or counts as missing. Saves continue.

**Cause.** A new base and thinning both need every available server, so nothing is dropped meanwhile.

**Open.** Servers could drop checkpoints between the oldest and the newest, but all must drop the same ones, or they copy them from each other
again. That was not attempted. With the defaults it takes 64 checkpoints of one folder within an hour.

**Test.** `regressions/load/checkpoint_limit.py`, which is expected to fail.
