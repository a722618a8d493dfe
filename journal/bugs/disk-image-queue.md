# An old disk image published its queue again

Found by an independent tester (a model). An image with a queued save was restored after the retention, and revived a deleted file.

**Cause.** Only the log showed that the device had published the save since. After its truncation, the image looked like a laptop that
had been offline, which must publish.

**Fix.** A checkpoint names each device's latest dot. A device that lacks its own was rolled back, and withholds the old saves that could undo
a later change. Overwritten ones move to `.flette/discarded`.

**Rejected.** Recognizable replica IDs need a nonce that an image cannot repeat, so about a million hashes each. A rebuild of the index would drop
the deletes and renames that followed the restore. The first version had no time in the header, and also withheld saves made after the restore.

**Cost.** About 35 bytes per device in each header, and one index row per merged segment. A save of the image that was never published is withheld too.
A checkpoint of an older release has no such dots.

**Test.** `DiskImageScenarioTest` and `disk_image_replays_queue.py`.
