# A replacement laptop dropped its predecessor's queued restrictions

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A laptop had queued `chmod 600` and `chmod 700`. Its working copy was copied to another device. The entries stayed owner-only there, but readable by everyone on the other devices. `wait` exited with 0.

**Cause.** Another device's journal is not replayed. The rebuild matches the entries by content with their published versions, and takes the modes on disk for local ones.

**Fix.** Open.

**Tests.** `new_laptop_drops_queued_restriction.py`.
