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
