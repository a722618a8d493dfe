# Files on demand

## Problem

A laptop holds about 3 of 15 projects, and one drawing of another needed its whole directory.

## Options

| Option | Cost |
|---|---|
| Add each file to the selection | Linear searches, a line in `device.conf`, and a restart per open |
| Store the set of cached and pinned paths | It must follow every kind of rename, and agree with the disk after a lost index. A delete at a path that has just left the set is dropped. |
| Treat whatever has a local row as selected, and store only pins | An eviction is a state of its own. |

The third is chosen. An absent entry is installed if a user waits for it, a pin covers it, or its node has a row at another path.
So a cached file takes the same paths through capture and install as in a full working copy. A directory is created when a child waits for it.
Creating all directories would cost about 320 MB and 80,000 watches for 2 million files, and invite users to delete those that look empty.

**Pins** name nodes, so no rename has to update them. A pin also keeps its last path, for a file that is deleted and exported again.

**An eviction** reuses that of a smaller selection, whose rows are marked so that their absence is no delete. A user's delete is dropped
during that time, so an attempt ends within 20 ms of finding the file in use, instead of waiting for it.

**Use** is the latest of the access time, the change time and the last `open`. No table is needed, but a colleague's edit counts as a use.

**The size of a join** is read from the checkpoint and the log before the daemon reads them again, which doubles a join's metadata. Servers report no size per folder to devices.

## What a tester found

The first scenarios all passed while the daemon ignored `cache.NAME`; the first run of the commands showed that. A tester (a model) then ran 38 cases on real processes.
None lost a version, and four were wrong. Each cause was a rule that read only the local rows.

| Find | Fix |
|---|---|
| A restore or an undo skipped absent paths as "being installed" | It downloads a path that must change, and repeats its checks. The download's change time must not count as an edit after the request. |
| An exchange of two directories moved only the fetched files | A rename over a directory is captured entry by entry. `AbsentChildren` moves the other children, which it selects by their parent node. |
| A new directory with all *fetched* names passed for the save of a bundle | A directory with an absent child cannot have been saved whole. |
| A pin did not follow a colleague's exchange | It follows the new directory's first source, and does not bind to a directory that came from elsewhere. |
| Second run: the fetch of a deleted directory with absent survivors never ended | Such a directory was installed only for a waiting child, and now also for a user. The first guess, that it was removed after each install, was the second cause. |
| Second run: 11 of 60 renames of a directory just after its fetch left its files behind | The fetch ends only after a scan has recorded the inode. |
| Second run: a move to the trash through the mount deleted only the fetched files | The mount downloads the tree first. |

`OnDemandFaultScenarioTest` runs random opens, pins, evictions, saves and renames, each followed by a crash, a lost index, a partition or a server's restart. Seeds 0 to 149 pass.
Its actions do not race with each other, and the main simulator's oracles know no such device.

## The mount

The mount is a process of its own, and an overlay without state: the working copy's entry if there is one, otherwise what the daemon lists as absent. It passes each call to libc,
so applications get the real error numbers. A path that has a row and no file is a delete that awaits its capture, and is not listed.

| Problem | Options | Choice |
|---|---|---|
| The kernel has one size and one page cache per path, so a handle of version A can read B | `direct_io` breaks shared `mmap`. Holding the install for every reader needs a descriptor that is open for writing, which a read-only file refuses. Giving later opens A too would let their save replace an installed B unseen. | A second version's open fails with `EBUSY`, and `stat` reports the open version |
| `rm -r` of absent files | Refusing leaves a half-deleted directory. Deleting without a download needs a second capture path in the engine. | Download, then delete. It costs the transfer. |
| A directory's absent files follow its rename only after the capture | `mv a b && cp -r b c` would silently miss them | The rename returns after the capture |
| libfuse renames a deleted open file to `.fuse_hidden*`, which would be published | `hard_remove` passes null paths, on which jfuse crashes (read from its code) | The real file is deleted, and the hidden name exists only in the mount |
| jfuse cannot set `st_blocks`, and `tar --sparse` takes 0 blocks for a hole | | Set through reflection |
| libfuse's `auto_unmount` left a dead mount in 1 of 2 kills, at a load average of 250 | | A start also removes a mount point that has no status |
| Programs that read everything | A budget per process would also stop `rsync` and `cp -r` | Only known indexers are refused |

One run, with 10 servers on loopback, data on tmpfs, 8 cores and a load average of 60:

| Operation | Result |
|---|---|
| Open and read an absent 100 kB file, 100 times | Median 9 ms, p99 16 ms, the first 44 ms |
| Read an absent 500 MiB file; read it again, three times | 1.2 s; 1.4 to 1.5 GB/s |
| Write 300 MiB | 0.45 s |
| `ls`; `ls -l` of 10,000 absent files | 0.14 to 0.41 s; 7 to 13 s. Answers are cached for 1 s, after which each `stat` was a request to the daemon. Reading a page of siblings on a miss made it 2.7 to 3.9 s, at a load average of 88. |

LibreOffice 7.4 loaded an absent document and saved it twice. The other device got both edits, without a conflict or a stray file. `regressions/files/mount.py` has the other traps.
The first listing was empty, because `classifyEntry` calls an absent file unselected.
