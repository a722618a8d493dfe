# Saves on a replugged disk were not published, and waits succeeded

**Found by.** An independent tester (a model), on real processes.

**Symptom.** An external disk was unplugged while a program had one of its directories open, and was mounted again 2 s later. A new file on it was not
published. `status` showed nothing queued, and `wait --until acknowledged` exited with 0.

**Cause.** The open directory keeps the old file system alive, so inotify sends no `IN_UNMOUNT`, and all watches stay on it. The new mount has the same root
identity, so `RootMarker.verifyMarker` passes. Only the poll of `HardLinkPoller` notices a missing root, every 10 s. `ChangeMonitor.flushWatcher` adds a new
watch for `.flette` alone, and takes its cookie as proof that all events have arrived. Nothing reacts to the new mount ID, so only the 256 polled files sync
until the next full scan, within 4 hours.

**Fix.** Each flush and each poll registers the root again. If inotify then watches another directory, the watcher reports lost events, and the full scan renews all watches.

**Cost.** One system call per wait and per 10 s.

**Tests.** `replugged_disk_hides_saves.py`.
