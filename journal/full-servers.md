# Full servers

## Problem

One device filled 12 servers and blocked another folder. Deletes were refused like saves, so nothing was ever freed. Separately, one
full server of 14 stopped collection everywhere, because it could not confirm a checkpoint, and held repair at 9 shares, because it
stayed the chosen substitute.

## Sharing the space

| Option | Result |
|---|---|
| Configured quotas | No default is right for both one folder and fifteen. |
| Equal parts per folder | Wastes most of a disk when folder sizes are uneven. |
| A write must leave free space in proportion to what its folder and its device use | Chosen. It needs no setting and no agreement between servers. |

With a divisor of 32, one device gets 32/34 of an empty disk and one folder 32/33. Shares have no owner, so a device is charged for
its uploads, halved each week. That count is stored: otherwise a restart of the server would give the device its colleagues' headroom.

## Recognizing a delete

Segments are encrypted, so the writer must say that one has only deletes.

| Option | Result |
|---|---|
| Accept any segment without content | A program that creates empty files would use up the reserve. |
| A flag in each request | It would have to pass through uploads, substitution, commit retries and repair. |
| 24 bits of the pack ID | Chosen. Every path has the ID. The ID also salts the pack's key, and keeps 104 random bits. |

Such a segment may use only a base vector in a marked pack, since a full substitute could not replicate another. A modified
client can mark any pack: the rule contains a runaway application, and a hostile member must be revoked.

## One full server

Treating it like a draining one is the smallest change, but copies all its shares to servers that are probably nearly full too, and
leaves fewer than 10 available when all are full. Instead it keeps what it is listed for, and only substitution and the census skip it.
It counts as missing only while it lacks listed shares. Failing to store a substitute's share does not count, so this cannot cascade.
