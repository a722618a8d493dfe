# Open files and accesses without an event

Release 0.1.0 knew two signs of an open document, a lock file and a refused lease, and learned of writes only from directory
watches. Runs on real processes showed four gaps.

## A writer that the system does not report

Linux refuses a lease on another user's file, and macOS lists only one's own descriptors. The install deleted the displaced
file, so a later write and `fsync` succeeded into an unlinked inode.

| Option | Result |
|---|---|
| Hold the install while the answer is unknown | No update would ever arrive on macOS or a network drive. |
| Overwrite in place | Not atomic, and mixes the application's writes with ours. |
| Keep the displaced file, and poll its metadata | Chosen. Its index row is written with the swap's outcome. |

The spool publishes the retained file in place, which needs no disk space. Each published save is the base of the next;
with the original base, a database would add a conflict copy in every poll. The budget does not evict strictly by age, because
one mass delete or one huge file would then expire everything else. Files of the bulk lane go first, and an oversized file goes alone.
Among bulk files the least recently modified go first, since the order of an import says nothing about use. A fixed age of 7 days lost the
save of a descriptor that stayed open longer, so age now counts only after a reboot. [So does space](bugs/hidden-handle-after-many-installs.md).

## Lock files

Each replacement listed its directory. Names from scans and events alone would miss a lock whose event is late or, on a
network drive, absent. So an install also derives the 7-10 names that applications use for the document, and stats those that apply. It
still lists before the first scan, for InDesign, whose lock names have a random part, and after 32 lookups of one batch in one directory.

A lock is stale if its modification time precedes the boot. The change time would revive locks in a restored backup. The boot
time is the minimum that the process has observed, since a forward step of the wall clock would otherwise expire live locks.

## Editors without a lock file

The evidence needed is which version another process read last. Only the last option was built.

| Option | Assessment |
|---|---|
| Access times | Absent with `noatime`, and gone with the inode after a save by rename. |
| fanotify | Tells processes apart, but needs privileges before Linux 5.13, and Flette supports 5.8. |
| `IN_ACCESS` in the watcher's queue | A backup program could overflow it, and each overflow costs a full scan. |
| A second inotify queue, only for directories with such documents | Chosen. |

inotify does not name the reader. The daemon drains the queue before and after each of its own reads, and drops that path's
reads in between. The queue also carries writes, which order a read against the swap and the save, so a thumbnail of the saved
file does not count as a reload. The pin becomes the row's base when the save is captured; from there it is the ordinary case of
a held document. [Lost events](bugs/lockless-lost-events.md) and [moves](bugs/lockless-document-moves.md) have their own entries.

The first version drained the queue between `pread` and the copy out of the thread's native buffer, which both use, and so
published event records as file content. All simulated cases of that read passed; `FileAccessTest` on the real kernel found it.

## Hard links and memory mappings

A write is reported only to the directory of the name that it used, and a new link not at all to the old name's. Scans therefore
keep two bounded sets to poll: files with several links, and the files that changed last. An index by inode would add a row per
file, so it was rejected. Instead, the first write to a new link group with an unknown name causes one full scan. That is the only
cost that grows with the folder. A link from outside to a file in neither set waits for the next full scan.

For mappings, counting `IN_OPEN` against closes was rejected: inotify merges equal events, every stat of the daemon opens a
directory, and a mapping that predates the daemon has no event. `/proc/PID/maps` has none of these problems, and is read only
for processes whose page fault counters changed. A second write to a dirty page changes no timestamp, so a mapped file is hashed
once after each publication, and up to 16 MiB of them in every poll.

With 400 processes and a load average of 42 on 32 cores, ten warm listings took 23-78 ms, and 256 stats 1.7-3.7 ms. A `wait`
takes at least that long; a save does not wait for either.
