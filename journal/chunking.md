# Chunk sizes and transfer windows

An insert of 4 KiB into a 1 GiB file should send at most 2 MB. That includes the changed chunks and a new manifest of
up to 78 bytes per chunk. Smaller chunks shrink the first part and grow the second. Chunking is also the only stage of an
upload that cannot run in parallel, so its speed bounds the throughput of one file.

## Options

A throwaway program split 1 GiB of random bytes with a gear hash, and then made 2,000 independent inserts at random
positions. One run, on one thread of a shared AMD EPYC with Temurin 25.0.3. Two masks mean FastCDC's normalization: a
strict mask up to the stated length and a loose one after it. The manifest column is the chunk count times 78 bytes.

| Minimum, maximum (KiB) | Mask bits | Mean (KiB) | Manifest (KB) | MB/s | Changed KiB: mean | p99 | maximum |
|---|---|---|---|---|---|---|---|
| 16, 256 | 17, then 15 from 48 KiB | 69 | 1,179 | 1,567 | 98 | 259 | 408 |
| 32, 512 | 18, then 16 from 96 KiB | 137 | 596 | 1,454 | 184 | 482 | 838 |
| 64, 1,024 | 19, then 17 from 192 KiB | 276 | 296 | 1,367 | 356 | 971 | 1,501 |
| 64, 1,024 | 20, then 16 from 224 KiB | 265 | 308 | 1,767 | 320 | 998 | 2,652 |
| 64, 1,024 | 18 | 310 | 263 | 1,484 | 505 | 1,739 | 2,157 |
| **128, 1,024** | **17** | 255 | 320 | 2,318 | 333 | 971 | 1,739 |
| 256, 4,096 | 21, then 19 from 768 KiB | 1,129 | 72 | 1,553 | 1,407 | 3,176 | 5,055 |

Changed chunks plus manifest are smallest at a mean of about 256 KiB. The first version used the third row. A large
minimum narrows the distribution as well as normalization does, needs one mask, and skips half of the bytes.

The 2 MB bound is statistical: 1 of the 2,000 inserts changed more than 1.7 MB of chunks. A test first assumed that an
insert sends less than one maximum chunk, and failed with 1,261,686 bytes. Its insert was inside a chunk of maximum length,
whose end is not content-defined, so the next chunk changed too. The test keeps that input and checks 2 MB.

## End to end

In commit `6fc1175`, `-Dflette.minChunkBits=N` sets both the minimum length and the mask; the maximum stays 1 MiB. The
sizes ran alternately with 10 servers on tmpfs, at load averages of 31 to 117. S4 is three runs with 256 MiB. S5 has the
1 GiB file, and lists each run's bytes before coding, with the manifest and TLS.

| N | Mean chunk | Chunks per GiB | Manifest at 78 bytes each | S4 time | S4 writer CPU | S5 overwrite | S5 insert |
|---|---|---|---|---|---|---|---|
| 15 | 64 KiB | 16,329 | 1,273 KB | 6.1-12.0 s | 7.2-9.1 s | 0.86, 0.83, 0.83 MB | 0.86, 0.85, 0.93 MB |
| **17** | 257 KiB | 4,075 | 317 KB | 6.6-11.3 s | 7.3-7.7 s | 0.45, 0.38 MB | 0.71, 0.50 MB |
| 19 | 828 KiB | 1,265 | 98 KB | 5.7-10.1 s | 6.7-7.9 s | 1.16, 1.16 MB | 0.84, 1.78 MB |

The size makes no difference to S4 that exceeds the noise, and 17 sends the fewest bytes in every run. The estimate above
overstates the manifest: with N = 15, a whole edit sends less than the 78-byte bound.

The first runs with N = 15 never finished. `ChunkReader` rejects a manifest above 1/1,024 of the file's size, so the minimum
chunk length is part of that check too.

## Known costs

- Each version has a whole new manifest. Above about 5 GiB, the manifest alone exceeds the budget for a small edit. A tree
  of manifests would remove this cost.
- A block of 4 MiB ends inside a chunk, and the next block reads that chunk again. In return a block is a pure function of
  its position, and owns its buffer while other blocks are read.

## Windows

The memory limit alone would allow 24 MiB of plaintext in flight, which is 80 MiB of shares and, by arithmetic, 34 s of a
20 Mbit/s link. A file that starts later would wait behind all of it. The window therefore follows the time that a block
takes, down to two blocks, and transfers take turns. Uploads and downloads have separate windows, because links are often
asymmetric.

## Whole transfers

One client JVM and 10 server JVMs on one machine and one disk, over loopback TLS, with every fsync. Each row is one run
of 2 or 3 rounds with 1 GiB of random bytes; the collector options apply to all JVMs. Other work kept the load average at
16 to 49 on 32 cores, so the times are upper bounds and only the pause totals compare well.

| Collector and heap | Upload (s) | Download (s) | Upload after an insert (s) | Client's pauses per round (s) |
|---|---|---|---|---|
| Serial, 48 to 256 MiB | 5.0-6.2 | 4.6-6.8 | 0.8-1.0 | 4.6 |
| Serial, 256 MiB with 160 MiB young | 5.0-6.9 | 3.8-5.2 | 0.8 | 3.1 |
| G1, 48 to 256 MiB | 5.8-9.5 | 1.8-3.0 | 0.9 | 1.6 |
| Parallel, 900 MiB young, with a profiler | 3.4-5.0 | 1.9-4.5 | 0.7-0.9 | 1.2 |
| Serial, from 48 MiB, no maximum | 9.0-11.2 | 4.6-6.3 | 1.6-3.6 | 12.5 |
| Serial, 48 MiB to 1 GiB | 4.2-5.6 | 1.6-3.0 | 0.8 | 3.3 |
| G1, from 48 MiB, no maximum | 2.0-4.7 | 0.8-1.3 | 0.7-0.8 | 0.3 |
| G1, 48 MiB to 1 GiB | 6.2-7.3 | 2.9 | 1.2-1.4 | 0.7 |

The insert sent 349 KB, including the manifest. With the first row's options, a 5 MB upload that started during two 1 GiB
uploads took 518 ms, and at most 141 MiB were live after a full collection, also with an upload and a download together.

Without a maximum, the serial collector never ran a full collection and the client's heap grew to 16 GiB; G1's grew to
7 GiB. The launcher therefore sets a maximum of 1 GiB.

The goal of 2 s is not met within a bounded heap. The windows keep tens of MiB of arrays alive, so a small young generation promotes them, and
each full collection takes about 50 ms. [large-files.md](large-files.md) continues with pooled buffers.
