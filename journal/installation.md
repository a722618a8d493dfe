# Following the manual on booted systems

## Problem

The installation test unpacked the Debian package and started the daemons itself, with all devices on one address. The package's
scripts, the systemd units and most of the recovery page had never run.

## Method

Debian 12 from `debootstrap`, booted 17 times with `systemd-nspawn`, each container in its own network namespace on one bridge.
Every command ran over SSH as an ordinary user with `sudo`. `InstallationTest` keeps the part that needs no boot: as root, it
gives each node a namespace.

## Findings

The set-up, the units, the archive, a reboot and each recovery procedure worked. These did not:

| Finding | Change |
|---|---|
| An upgrade left devices on the old version, and a removal disabled the server for the next installation. | The scripts restart and stop both kinds, and only a purge disables. |
| `sudo -u flette flette health` looked for a device in the server's home directory. | The launcher knows that user's home. |
| A service that failed to start looked merely stopped. | The daemon records its last failure. A full disk is detected by the command, since nothing can be recorded then. |
| One stopped server delayed `grid status` and the page's Servers view by 5 s. | A status gives up on a server after two failed connections. |
| The Servers view had no label for a drained server. A folder that was unshared before a restart failed the Overview. | Both are shown. |
| Every device with a read-only folder was unhealthy, and with an edit there it was "syncing" indefinitely. | It is a problem only while an edit waits, and is then shown as one. |
| That edit also kept the device from leaving any other folder. | `folder leave` waits for one folder. |
| A repeated `folder join` ignored `--exclude` without a message. | It replaces the selection. |
| An ignore rule with a pasted no-break space matched nothing. | It matches a space. |

## Not changed

Leaving a folder restarts the node inside its process. Closing one folder would have to return its transfer permits and queue
budgets, and wait for its workers, in every component of the device. A restart does that by construction, and costs one rescan
for a rare command.

lintian still reports the placeholder maintainer address, and the lack of a copyright file, a Debian changelog and a manual page. The
first two need a decision on ownership and licence.
