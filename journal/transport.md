# Transport and failure detection

## Problem

A device holds about 60 connections. They must detect a dead peer within seconds, survive a saturated 20 Mbit/s link on
which a response can wait for minutes behind queued uploads, and cost little while idle.

## Decision

Requests have no timeout; any received byte is progress. A ping from the client cannot do this job, because it waits
behind the same uploads. The server therefore sends heartbeats while it has work, and a small frame ahead of each large
request tells it that work is arriving. Silence is counted in timer ticks, so a paused process does not blame its peers.

## Wrong guess

A server that has stopped reading cannot see heartbeats. The first version took a decrease in its unsent bytes as progress
instead. A simulated download of 8 MiB responses at 50 kB/s showed that the count can stay constant for longer than the
30 s timeout, and the server closed a healthy connection. A suspended connection now has its own timeout of 10 minutes.

## A connect that never ended

On 2 cores a device once reached 12 of 13 servers for minutes, with no socket and no retry for one link. A server had been
killed between the TCP and TLS handshakes. Adding the TLS handler writes at once, the write failed, and its event was fired
before the next handler existed. The close of the channel now fails the connect too. The simulator cannot find this kind,
since it replaces Netty.

## Measurements

`RpcChannel` on `NettyNetwork` over loopback, both ends in one JVM (SerialGC, no AOT cache), on a shared 32-core machine.
Ranges cover four consecutive runs. No alternative was measured.

| Work | Result |
|---|---|
| 1 MiB requests, 8 in flight, one connection | 1,195-1,465 MB/s |
| Empty requests, 128 in flight | 268,000-337,000 per second |
| Round trip, event loop to event loop | 292-357 µs |
| Cold start: load BoringSSL, listen, first connection | 382, 114 and 90 ms |
| 60 idle connections, both ends, 15 to 55 s after start | 1.0 s of CPU in 40 s, of which 0.39 s is JIT compilation |

The idle cost, about 0.75% of a core per end without compilation, misses the goal of 0.5% for a whole device. It was not
measured after warm-up. Untried: one timer for all channels, so that wake-ups coincide, and a longer idle interval, which
delays the detection of a half-open feed.
