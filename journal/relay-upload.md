# Relay upload

**Not built or measured.** This design comes from reading the code.

A device sends 10 shares, 3.33 times the content. With a relay it would send the content once.

## Protocol

1. A *stripe* is one byte range of a pack's three planes, so it needs no chunk boundaries. The writer sends each to one holder, in rotation, through `TransferScheduler`.
2. That relay encodes it and forwards 9 parts. Holders buffer them within a byte limit and a timeout. The relay's answer names the holders that it missed.
   It also has `service_micros`, so `LinkController` does not count the forwarding as a queue.
3. Meanwhile the writer hashes the 10 shares block by block, without keeping them.
4. After the last answer, the usual `QuorumWrite` sends `PutShares` with a SHA-256 and no data. A holder stores and syncs its buffer only if that matches.
   Otherwise it refuses at once, and gets its share directly. `Prepare` can carry the same form.

| Case | Response |
|---|---|
| A holder is paused | The relay answers without it before `AttemptGroup`'s timeout, and skips it while that request is pending. |
| A relay fails or is overdue | One other relay gets the stripe. After that the pack goes directly. |
| 3 holders refuse delivered parts | The pack's relays get a jittered exponential backoff. Honest ones return singly, and reset theirs. |
| Servers at several sites | Relay only within a site that has at least 4 of the holders. |
| A holder was full, or a share is under 16 KiB | Upload directly. |

## Alternatives

| Option | Why not |
|---|---|
| Holders wait for bytes whose digest came first | It saves one round trip per pack, but a slow relay then looks like slow holders. |
| Each part has a MAC under a session key of writer and holder | It needs no buffer, but costs an extent and an acknowledgement per stripe and holder. |

## Risks

- Servers need C2 for SHA-256.
- Without a limiting link, relaying adds CPU time, so S3 and S4 may get worse.
- The simulator's `PublicationMonitor` counts the data in `PutShares`, and would have to count its ranges.
