# Erasure code and chunk encryption

Every written byte is hashed, encrypted and coded into 10 shares, often by a JVM that started a moment ago. The code must
give 255 shares of which any 3 decode, because a share's index is its server's number.

Figures are from throwaway programs on one thread of a shared 32-core AMD EPYC with AVX-512 (load average 5 to 11),
Temurin 25.0.3, SerialGC and a 256 MiB heap. Ranges cover three JVM runs.

## The code

A share is the value at the server's number of the polynomial whose coefficients are the three fragments. A systematic
code would spare decoding only for readers of servers 0, 1 and 2, and placements spread over all servers. The plain form
also gives small factors (1, x, x²), which the chosen kernel rewards.

## The kernel

MB of input per second for a 4 MiB pack and 10 servers numbered below 30, including the allocation of the shares. *Cold* is
the first pack in a new JVM.

| Kernel | Encode, cold | Encode, warm | Decode, warm |
|---|---|---|---|
| Table lookups, one pass per share | 36-53 | 133-191 | |
| Table lookups, 5 shares packed into each `long` entry (commit 4e35aba) | 78-101 | 261-480 | 567-1,389 |
| Vector API, nibble tables with `selectFrom` | 9-14 | 961-1,207 | |
| Doubling and adding `long` arrays, 2 KiB blocks | 94-124 | 536-563 | 1,208-1,290 |
| **The same, 8 KiB blocks** | 97-111 | 618-643 | 1,327-1,572 |
| The same, 32 KiB blocks | 89-94 | 600-632 | 1,707-1,848 |

- The packed table came first, with a guess of 1 GB/s. It reached less than half of that: it still stores each of the
  10 output bytes separately.
- Doubling and adding has only two loops, which C2 vectorizes. Without allocation and with 4 KiB blocks the kernel ran
  at 782-975 MB/s, 780-901 when limited to AVX2, and 367-390 with `-XX:-UseSuperWord`. One routine serves encoding,
  decoding and repair, and it has no tables to build or cache for small chunks.
- Blocks of 2 KiB were sized for the level 1 cache. Longer blocks were faster. The choice of 8 KiB keeps the scratch
  arrays of one call near 100 KiB.
- `Arrays.fill(long[])` took 9% of the profile samples of a whole round trip, so the sums are cleared by `System.arraycopy`.
- The Vector API is nearly twice as fast when warm, but its first pack takes 0.3 to 0.5 s, and it needs an incubator
  module. It would save about 0.8 CPU seconds per GiB, on worker threads that run in parallel.

Allocating the 10 zeroed shares alone ran at 2,500-4,300 MB/s. Buffer pooling would therefore gain about a fifth; it
was not tried.

## Scalar against Vector API, end to end

Commit `6fc1175` has both kernels; `FLETTE_JAVA_OPTS="--add-modules=jdk.incubator.vector -Dflette.vectorApi=true"` selects
the vector one. They ran alternately, three times each, at load averages of 37 to 111, so the table has CPU time only.
S4 is `bin/bench s4 --scale 0.25 --servers 10` on tmpfs. Both kernels produced the same shares.

| | Scalar | Vector API |
|---|---|---|
| First 4 MiB pack in a JVM | 86-102 ms | 426-453 ms |
| Warm encoding, per CPU second | 478-509 MB | 724-844 MB |
| S4, writer | 7.3-7.7 s | 7.2-7.6 s |
| S4, reader | 4.2-5.2 s | 4.2-5.4 s |
| S4, 10 servers | 12.5-13.0 s | 14.9-16.3 s |
| `flette --version` | 1.25-1.38 s | 1.42-1.47 s, and a warning about the module |

The scalar kernel stays. On 256 MiB the warm gain, 0.2 s, is less than the cold cost, so the vector kernel pays only after
about 0.5 GB per process. Servers do no coding in S4, so their extra time comes with the module; its cause was not examined.
A first vector kernel made one pass per input and reached 522-676 MB/s. The committed one sums the three inputs in registers.

## AES-GCM in a cold JVM

The JDK uses the AES instructions only from code that C2 has compiled, which takes thousands of calls. Decryption cannot
be split into `update` calls, because the JDK buffers the ciphertext until `doFinal`. The format therefore has records
of 16 KiB with a tag each, which costs 0.1% of space.

Cumulative milliseconds for the whole path (SHA-256, compression test, AES-GCM, coding) on random 256 KiB chunks:

| | Encode 4 MiB | 64 MiB | 1 GiB | Decode 4 MiB | 64 MiB | 1 GiB |
|---|---|---|---|---|---|---|
| One record per chunk | 253-266 | 1,301-1,503 | 4,051-4,180 | 110-117 | 1,083-1,295 | 3,298-3,436 |
| 16 KiB records | 250-277 | 704-776 | 2,983-3,314 | 111-131 | 446-533 | 2,139-2,539 |
| 16 KiB records after `CodingWarmUp` | 9-11 | 157-181 | 2,378-2,647 | 27-137 | 167-408 | 1,846-2,040 |

The warm-up takes 0.6 to 0.7 s on its thread. The process had then used 2.1 to 2.3 CPU seconds, including its start and
the compiler threads. In one run of three the first decoding was still slow; the cause was not found.
