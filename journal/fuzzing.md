# Fuzzing and the review of fault tests

## Problem

Bytes from a peer or a disk must not stop a node. Nearly every format has a checksum, a signature or encryption in front
of its field checks, and most of the code that could fail runs after the decoder, in a node with state.

## Decision

Seeded mutation of protobuf fields, applied before the checksum or signature, and to frames inside the simulator. Jazzer
was not tried: its coverage feedback needs a fast target without state, and one simulated run takes seconds. The cost is
that the pure decoders get no coverage feedback either.

## Findings

| Found by | Fault | Fix |
|---|---|---|
| `DecoderFuzzTest`, seed 6 | An oversized wrapped key in a signed statement raised a defect in HKDF. | Lengths are checked when a statement is parsed. |
| `SettingsFuzzTest`, seed 20 | A 6.8 kB configuration with a very deep root allocated 68 MB. | A root has at most 256 components. |
| Reading | The plaintext hash of a segment body or an entry page confirmed a guessed path. | A salt in every chunk. One salt per message would leave a short last chunk guessable. |
| Reading | `.flette` was refused only in other letter cases. | Ignorable code points and Windows aliases are refused too. |
| Reading | Rows of a device's index had no checksum, and one decoder threw on an inconsistent row. | 4 bytes per row. The cost in time was not measured. |
| Reading | The limit of 6 wildcards did not bound matching. Against a name of 255 `a`, `*a*a*b` took 0.08 s, `*a*a*a*b` 0.6 s, and one more wildcard did not finish in 15 s (one run, loaded machine). | At most 3 before the end of a name. Thousands of such rules can still slow a scan. |

`FrameFuzzTest` (50 seeds), `SegmentFuzzTest` (60) and `ServerFuzzTest` (40) found nothing.

## Two fault tests that had been changed

**Replication with 7 slow disks.** The case had been removed because a rebuild waited for all 4 sources that it had
chosen, and a slow disk answers the probe from its index at once. That was a fault of the system. An interactive rebuild now
abandons a set of sources after 250 ms, finally asks all holders, and then accepts 3. The price is up to 18 reads instead of 4,
and an unverified share if 7 holders are slow, as was already the case if 7 are paused. Background repair still waits.

**A barrier after crashes.** The test had expected a barrier once 1 of 10 crashed servers, of 20, restarts. That server has
10 peers and needs 11; it cannot count itself, because it cannot detect a rollback. The expectation was wrong. The form with
partitions checks the threshold exactly, and a second test now has the crashes: no barrier after one restart, one after two.
