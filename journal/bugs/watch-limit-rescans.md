# At the watch limit, each save listed every unwatched directory

**Cause.** Any event may be one half of a rename whose other half has no watch, so every event started a search of the unwatched directories.

**Fix.** inotify gives both halves of a rename one cookie, so the watcher can report the renames of which it saw only one. A search now starts only
if such a path differs from the index, for a new directory, and for a change of `.fletteignore`. A delete still searches before it is published.

An install is such a rename too, from `.flette`. A first attempt skipped paths with a running swap, but the event can arrive after the swap: 8 listings
in 20 s, where the polls make 2.

**Tests.** `RetryCostScenarioTest.saveAtTheWatchLimit*` and `renameAcrossTheWatchLimit*`; `LinuxFileSystemTest.watcherTellsWhichRenamesAreUnpaired`.
