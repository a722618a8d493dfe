# One queue of operations

## Problem

Up to `ccf68664`, queued work had four forms, all keyed by path: spool rows, removal marks, chosen bases and unpublished locations.
Each pair of forms needed its own ordering rule, and several rules had a timeout or a search for cycles. Of 361 recorded bugs, 35 came from
that (model-labelled).

## When does a save become an operation?

| Option | Result |
|---|---|
| At the read | Not built. A large file has no hash until it is uploaded, so it would be read twice. An offline import would also put every file into the queue, which is in memory. |
| At the seal, as before | A path stays reserved while the device is offline, which is what made the other three forms necessary. |
| **When its bytes are uploaded or spooled** | Chosen. The spool's budget bounds the queued saves, and the working copy stays the backlog beyond it. |

An upload that takes over 1 s is captured from a copy, and the queue takes over the running upload.

An uploaded save can still lose its bytes: a small one is only in memory until its Prepare. After a crash and an overwrite, the queue withdraws it and gives
its base to its successors. Each such operation stores the row that it replaced. Without that, a power loss that undid the save would publish the old content as an edit.

## Wait for the seal or for the acknowledgement?

Waiting for a predecessor's seal saves one round trip. But the commits of two lanes can arrive in either order, and a lost segment could then have sealed successors.
Every dependency therefore waits for the acknowledgement. A lost segment's operations simply become unsealed again. The faster variant was not built.

Rapid saves of one file could then outrun their commits. So a waiting save that is overwritten before it has a copy is withdrawn.

## Large renames

A KEEP is sealed on the servers that hold its content, so a rename needs at least one segment per placement. The bulk lane skips its 100 ms linger while it has
a backlog. If the servers lack some content, a bisection of the batch finds it.

`LargeRenameScenarioTest` with `-Dflette.fileCount=50000` writes the files in 25 process runs to 30 servers. The reader has the rename after 3 s of virtual time, with
all servers and with one down. Virtual time omits the CPU cost, so this bounds only the round trips.
On real processes, `s5r` took 42 s in one profiled run on 4 loaded cores. The projection had a quarter of the event loop's samples.

## Cost

Alternating runs with 10 servers and 1 reader on 4 cores, data in memory, and a host load of 80 to 118:

| | `ccf68664` | `fc5a8f1f` |
|---|---|---|
| Import of 50,000 files (`s3`), s | 17.8, 23.6, 22.2 | 26.7, 26.6, 22.3 |
| Its writer's CPU, s | 26.2, 31.3, 31.8 | 41.3, 41.9, 36.6 |
| Save (`s2 --scale 0.1`), median, ms | 29, 58, 52 | 74, 41, 41 |
| Its writer's CPU, s | 1.05, 1.05, 1.20 | 0.87, 0.90, 1.00 |

The save latency is within this noise. **The import misses the target of 10%.** The shared cores hide how much: on the whole, quiet machine, `93345f94` took
17.0-17.5 s against 9.0-10.6 s, and a rename (`s5r`) 24-27 s against 12.4 s. These figures include the new projection and the recovery journal.

The writer's event loop has no single hot spot. Of 724 samples in one import:

| Work | Samples |
|---|---:|
| Capture, in all | 303 |
| Of that: projecting the provisional record; storing the row; storing the operation; scheduling it | 75; 47; 34; 32 |
| Seal: merging, projecting again, storing the row again | 120 |
| Reconciler decisions | 104 |

Two changes were measured only by their share of samples, in one profile each. Encoding each sealed entry once lowered the merge and the rows from 14% to 11%.
Counting the writable servers without a stream lowered that check from 3% to under 1.5%.

The remaining excess is structural: each new file is projected and stored twice. Not tried: one `Capture` and one projection update per upload batch, and a seal
that replaces the dot in place if the projection cannot change.

## What failed

| Mistake | Effect |
|---|---|
| Acknowledged operations stayed in the table | They were published again after each restart. |
| A change of the queue reloaded the ignore rules, which restarted units in the same call | An empty segment was sealed (seed 8159). The queue now resumes in a task of its own. |
| Servers judged a segment by all packs that it references | Full servers refused a KEEP, and so the delete behind it. Only the segment's own packs decide now. |
| A save below a renamed directory waited for nothing, since the tree converges anyway | Readers showed it at the old path for a moment (seed 4804). |
| A KEEP whose content was collected was dropped | The rename was lost if a colleague's edit had been installed. It now keeps that edit. |
| A withdrawal gave the file's next read the newest generation | A wait completed before the save was published (seed 1443). |

## Limits

- Every queued operation has an object in memory, but [only the oldest have their rows there](bugs/offline-renames-exhaust-heap.md).
- A commit that index 9 or earlier signed has no operations. If the servers lose its segment, its files are saved again, but its deletes are not repeated.
