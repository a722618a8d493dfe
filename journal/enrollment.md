# Enrollment and the administrator's connection

## Problem

Only `flette cluster init` could create a grid: it generated every key in one process and wrote the final membership into
every home. A real grid has 160 machines whose keys must not leave them, and servers admitted only servers and devices, so the
administrator could neither fetch nor publish a statement.

The choices below were made by reasoning. The result was timed once, with 30 server processes on a shared 32-core machine at a
load average near 100. Each figure includes the JVM's start.

| Command | Wall time |
|---|---|
| Approve 30 servers | 2.2 s |
| Approve 130 devices and share 3 folders with each | 2.4 s |
| Revoke one of them, which rotates 3 keys | 2.1 s |
| Replace a server while another is paused, which costs the 5 s connect timeout once | 7.0 s |

The membership then had 75 kB.

## The exchange

| Option | Why not, or why |
|---|---|
| Request file out, response file back | Two transfers for each of 160 nodes, and a person must act on the node twice. |
| Requests posted to the servers | Servers would store data from unknown keys, and the first servers have nobody to post to. |
| A secret token in the invitation | Whoever copies the token can enroll, and the administrator's machine must be online. |
| **One public invitation for all, one request back** | The approval reaches the node as an ordinary statement. |

The code is a digest of the request and of both administrator keys, so one comparison authenticates both directions. It has 80
bits. Six digits suffice only in an interactive protocol with a commitment; with files, a substitute request can be searched for
offline. The administrator types the code in and is never shown the expected one, since a displayed code gets confirmed unread.

`Membership.parse` checks no signatures, which is right for a node's own file. For an invitation it would let a forged
statement in beside the real key, with a matching code, so invitations are verified statement by statement.

The first design signed the first servers offline and sent each a second file. Instead, a server that is not approved listens and
takes part in the membership exchange only, so the first server is enrolled exactly like the thirty-first.

## The administrator's connection

Enrolling the administrator as a device without folders needed no new code, but would have made it revocable and put it in every
device list. It is a third kind of member instead. Its TLS key derives from the administrator's secret, so a recovered key
connects without a new statement.

A command that reaches no server changes nothing unless it has `--offline`. Saving the change with a warning was rejected: a
revocation that exits with 0 and has no effect is worse than one that fails.

## Leaving a folder

Joining opens the folder beside the running ones. Leaving restarts the node inside its process, under the same lock. Closing one
folder would have to cancel transfers that hold permits and buffers shared with the other folders, and would add a second, rarely
used shutdown path. The price is a reconnect and a scan of the remaining folders.

Leaving deletes the folder's index. With the index kept, a user who leaves, removes the files to free space and joins again would
publish a delete of every file.
