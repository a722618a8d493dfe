# Barriers without a site

## Problem

A barrier needed N-9 servers: 21 of 30. After the loss of one of three sites, saves and reads worked, while sync waits, joins,
rebuilds, checkpoints and collection stopped. A restarted server needed 21 peers, so it never left recovery either.

## What cannot be had

The 20 remaining servers cannot tell a destroyed site from one that was cut off with a writer, and acknowledged a save a second
later. A lease does not help, because that save precedes its expiry. So one of three properties must go:

1. Any 10 servers acknowledge.
2. A barrier includes every acknowledged commit.
3. Barriers complete without a site.

| Option | Gives up | Result |
|---|---|---|
| The administrator removes the servers | 3 | The previous state. |
| Strict sites: an acknowledgement needs 3 holders outside each site | 1 | Built in commit `38f3b00f`, with its argument in that commit's `docs/repair.md`. |
| A majority writes off the missing servers | 2, for commits that only those servers hold | Chosen. |

With strict sites a sync wait on 30 processes took under 1 s right after a site was destroyed, and the rule tolerated 2 further
failures. But an office whose uplink was down acknowledged nothing, and with remote disks stalled for 40 s a 1.2 MB save was
unacknowledged after 10 simulated minutes. Commits from before a site was named also needed a stored proof on each server.

Write-offs need no site names and leave the write path alone. P5 covers only reachable holders, and a commit that appears late is
what an offline device produces anyway. [architecture.md](../docs/architecture.md#written-off-servers) has the argument.

## Details

- Every server that is not written off must answer. Allowing 9 of them to be silent, as after a removal, would miss a commit with 9
  holders at the cut-off site and one outside it.
- Write-offs are stored. Otherwise a power loss of the 20 would stop barriers for another `repair_after`.
- A waiting barrier asks again every 5 s once a majority has answered, since its answers may predate the write-off.

## Results

One run of 30 server processes and 3 devices, with `repair_after` 15 s and a retention of 20 s:

| Step | Result |
|---|---|
| Kill and wipe a site, and save 20 files | Acknowledged in 1 s; another device is synced after 16 s. |
| Wipe an eleventh server, join a device, remove another's index | Both are synced, with equal trees. |
| 50 s later | The 20 logs are collected to 0 commits, and every version has 10 shares. |
| Suspend a second site | A save is acknowledged in 3 s and reaches another device. A sync wait does not complete. |
| All return, the first site empty | `grid verify` is clean after 45 s. |

`SiteScenarioTest` lets the majority delete and collect a version whose chunks an edit at the cut-off site reuses. The edit survives,
also if its writer moves to the majority and loses its index there.

A device that carries merged commits from the cut-off site to the majority [uploads their content again](bugs/save-on-removed-servers.md).
