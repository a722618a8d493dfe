# A save through a hidden handle was lost after 1,024 later installs

**Found by.** Code review by a model.

**Symptom.** A replaced file was still open in a program that the daemon could not see. After 1,024 other installs its next save went nowhere,
although the disk was nearly empty.

**Cause.** All [retained files](../open-files.md) were in memory and in every poll, so their number had a low limit.

**Fix.** That limit now applies only to memory. The other files keep their index rows; each poll reads one page of them, and a wait reads all.
A save restarts its file's retention. Sizes count in whole blocks.

**Second fix.** A file was still dropped beyond a tenth of the free space, or 250,000 files. That had been called unavoidable, because a device cannot tell a
replaced file with an idle hidden handle from one without. But it can wait for a proof: a reboot closes every local handle. The limits now apply only to
files that were replaced before the boot, and `status` asks for a restart while the others exceed them.

| Rejected | Why |
|---|---|
| Truncate the file | Its program would get wrong reads. |
| Wait for the last close | Linux reports that for an unlinked inode only when its data is gone. |
| Install nothing more beyond the budget | Breaks P5 on a disk that is 90% free. |

**That fix was worse than the bug.** A Mac, where no probe reports a closed file, kept every replaced version until it restarted, and its disk filled up.

**Third fix.** A file beyond the limits gets a second, expensive probe, `FileSystem.selectClosedFiles`. The file is private by then, so no new descriptor can appear, and one
new listing is a proof for the processes that it covers. The file is examined once more afterwards, because a save can precede the close.

| File | Evidence | Not covered |
|---|---|---|
| On macOS, owned by the user, with no other write permission and no ACL | libproc's listing | Root, and a mapping whose descriptor is closed. Listing regions takes one call per region, and could not be run here. |
| On a Linux network drive | `/proc/PID/fd` and `maps` | Other users and clients. A local reboot proves nothing about other clients, so waiting for one bought no guarantee. |
| Any other | A reboot | |

The uncovered handles keep the protection of the limits, as in every release. The simulated macOS disk had reported closed files like Linux, which is why no seed found the full disk.
It now answers like the real one. The calls to libproc and a real network drive were not run.

**Fourth fix.** On macOS the file is removed with the system call `delete`, which fails with `EBUSY` while any process has a descriptor or a mapping. On a Linux network drive it stays while
another login user who may write to it has a process. The rest is [undecidable](../undecidable-cases.md#replaced-files). Probing with `delete` on a second hard link was rejected: it changes the file's
change time, so each probe would cost a hash, and SMB and exFAT have no hard links. Neither `delete` nor a network drive was run.

**Fifth fix.** That rejection left two gaps: on macOS a privileged save that closed between the last `stat` and the `delete`, and on NFS any handle of a system account.
`UnlinkProbe` now deletes the file's name while a hard link keeps it. macOS refuses that for an open file, and NFS leaves a `.nfsXXXX` name, which the link count shows. The file is hashed
after that proof, and only then deleted. A file that stays in use is not hashed again. The NFS client's behaviour is a substitute in `UnlinkProbeTest`.
For a Mac's volumes without hard links, a descriptor with `O_EVTONLY` outlives the `delete`, and a file that has changed is copied back from it. That ran only on Linux.

**Cost.** On macOS and network drives the retained files use their space budget more often. A start and a wait examine each of them, and a lost index hashes them.
Without a wait, a save to one of 250,000 files can take 41 minutes to be found. If the file was renamed meanwhile, the save can appear at the old name.

**Test.** `RetainedFileLimitScenarioTest` and `RetentionBudgetTest`.

`macKeepsClosedFilesOnlyWithinTheBudget` fails if the listing reports no file as closed.
