# On FUSE, `flette free` reports space that it does not free

**Found by.** An independent tester (a model), with `free_on_fuse_frees_no_space.py`. 0b4be7ca also fails within the script's 65 s.

**Symptom.** On bindfs, the command prints "freed 1 files, 60.0 MiB", but the file stays in `.flette/files/`. Each further pin and free adds a copy. With 20 MiB of them on a large disk, `status` named none.

**Cause.** An evicted file is retained like a replaced one. Since 77124081 no retained file is ever deleted on such a drive, so by reading the cache size limits nothing there either.

**Fix.** `free` counts no bytes for a file that is retained, on any file system. It then prints the space of all retained files, and how that becomes free.

Each pin and free then still added a copy, and so did the cache. Nothing proves that another machine has closed a file, so only a user may delete it.
On such a drive a file is therefore not evicted while a retained one of its path has its content, and `free` says so.

**Rejected.** Installing the retained file again. A staged file is deleted when its install is abandoned, so it would need a hard link, which such drives often lack.

**Cost.** From the code: a version that is fetched again takes its space twice, and can exceed the cache size, until a user deletes the retained copy.

**Tests.** `OnDemandScenarioTest#freeReportsNoSpace*`, `#secondFreeOnANetworkDrive*`; the script, both of whose checks fail on 045537e3.
