# An image from before a blocked change passed for the current working copy

**Symptom.** Seeds 62154 and 68582 of 1fcf6210: after the restore of a disk image, the device published a directory's delete and an old version as its user's changes.

**Cause.** The change counter rises when content is copied or an operation starts its upload. A new directory or link in a blocked queue, as without write access, does neither.

**Fix.** `CaptureReader` counts a delete, a `chmod`, or a new directory or link before its capture. The timer that syncs a blocked queue counts the operations of commands.

**Failed attempt.** The timer alone left 250 ms in which a crash and the restore of an image still published the old version.

**Cost.** One sync of the counter for each batch of reads that has such a change; not measured.

**Test.** `ChangeDuringRebuildScenarioTest#imageFrom*` and `#imageThatIsRestoredRightAfter*`.
