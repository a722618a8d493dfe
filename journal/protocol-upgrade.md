# Upgrading the protocol

## Problem

Protocol 2 does not serve 0.1.0, and 30 servers are not upgraded at once. To 0.1.0, a peer that refuses its `Hello` is unreachable. After
an hour the old majority would rebuild the shares of every upgraded server, and collect without them. Its devices show a refusal only
if the code is `FORBIDDEN`.

## Options

| Option | Result |
|---|---|
| Serve both protocols | Old devices would stay connected and skip records that they cannot read. |
| Tell administrators to raise `repair_after` first | The default would be wrong. |
| Echo an old server's `Hello`, and refuse each later request | Chosen. The old server keeps the link up, so it misses nobody, and its census fails, so it adopts no base. |

A new server recognizes `UNSUPPORTED_VERSION` and starts no timer. For recovery it counts that peer as unreachable: otherwise one
forgotten server would keep all others from answering barriers.

## Result

With 20 or more servers, both releases can accept saves at the same time. That is an ordinary partition. `bin/test-upgrade` passes
through it with 11 new and 10 old servers, and the concurrent saves end as a conflict. Its first run took 161 s and lost nothing.
