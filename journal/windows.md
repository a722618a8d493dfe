# Windows and macOS

## Problem

Release 0.1.0 had never executed its Windows code. Under Wine, a renamed directory was deleted on the other devices, a
document that stayed open was never published, and one deleted read-only file stopped the folder.

## Files that cannot be flushed

A device syncs a file before it publishes it. Otherwise a power loss could leave older or zeroed content under an index that
names the new version, and that would be published as an edit. `FlushFileBuffers` needs write access, which a CAD program's
share mode and the read-only attribute both deny. Only the last option was built.

| Option | Assessment |
|---|---|
| Skip the flush | A power loss becomes an edit. |
| Flush the volume | Needs an administrator. |
| Clear the attribute briefly | Changes the user's file and its change time, and does not help with an open one. |
| Mark the index row, and download again after a power loss | Costs no copy, but an offline save has nothing to download. |
| Sync a copy | Keeps the contract of `syncPaths`, so no caller changes. It writes such a file twice. |

A file whose last change is 2 minutes old is assumed to be written back, so joining with a read-only archive copies
nothing. That bound is not measured on NTFS. After a boot, a file is damaged if its content differs from the copy although
its change time is no later. The damaged file is kept as an orphan, in case the clock misleads. A copy does not follow a
rename of the file's directory within those 2 minutes.

Flette's own staged files are flushed through a handle that is opened before they become read-only.

## Uploads that block applications

Any open handle fails an exclusive open, and a large upload held one for minutes. Uploading a copy would double the writes
of every large file. An oplock on a lasting handle needs a thread that answers its break. Instead the file is open only
during each read, with an oplock that the close releases. Wine grants no oplocks, so only the first half has run.

## Symbolic links

Windows fixes a link's type, file or directory, at its creation. The JDK chooses by resolving the target beside the link, which fails in the
staging directory. Flette calls `CreateSymbolicLinkW` itself, and resolves the target from the final path, in the index and on the disk.
Recording the type in the log would also cover a target that is published after its link, but needs a format change. Wine creates no
links, so only the choice of the type is tested.

## Signing

Application control on Windows, and the privacy checks of macOS, identify a program by its signature. An unsigned bundle could not be
tried without a Mac and was not built. Instead the errors name these causes, and the manual has the steps.

## Watchers

The directory-watcher library reported a new directory only through a visitor that Flette had disabled, and on macOS it kept
every path in memory. The JDK's watch service has a buffer of 16 KiB, and each overflow costs a full scan.
`ReadDirectoryChangesW`, with 1 MiB, and FSEvents are now called directly. A wrong guess: that the records are aligned, as
documented. Wine's are not.

## Writers on macOS

`proc_listpidspath` walks all descriptors for each file, which an import cannot afford. One listing therefore serves all
files that were last written before it, for up to a second. It proves that a file is open, but never that it is closed.

## Running under Wine

Debian 12's Wine 8 cannot start the JVM's `SecureRandom`, hence the Debian 13 tree. conda-forge has no Windows JDK 25.
Compiling for release 24 takes a second build of every module; lowering the version byte runs the bytecode that ships.
