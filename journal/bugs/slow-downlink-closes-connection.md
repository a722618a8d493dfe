# On a lossy downlink of 4 KiB/s, a connection is closed as stalled

**Found by.** `import_on_slow_downlink.py`, in 2 of 4 runs on a loaded machine.

**Symptom.** While a new device reads an import, a connection is closed as stalled, and its read is repeated. All files arrive. It is the rest of [an earlier bug](backlog-misses-deadline.md).

**Cause.** Not traced. In one passing run the link's queue dropped 2,219 of 7,314 packets, so a TCP backoff beyond the stall timeout of 10 s is the guess.

**Fix.** Open; not attempted.

**Test.** That script, in the group `race`.
