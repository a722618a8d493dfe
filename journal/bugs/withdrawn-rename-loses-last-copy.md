# A clone's rename was withdrawn, and the installer removed the last copy

## Symptom

Seeds 46185 and 45710 of 8dc5638d. A cloned device ran `mv D/a c` while its original ran `rm -r D`. The file vanished everywhere. In the second seed,
a directory's rename was undone.

## Cause

A checkpoint with an unknown dot of the device's own name means a restored image or a clone. `ForgottenOperations` then withdraws each queued operation
whose base is no longer live. Two histories give that state:

1. The image published the rename, and a colleague deleted the file afterwards. Publishing it again revives the file.
2. The rename was never published, and the delete was concurrent. Withdrawing it loses the file.

For a SAVE, the file was withheld, which is right in both. For a KEEP, the row went back to a dead version, and the installer removed the file. A directory that
exists only through its files has no live record either, so its rename also counted as published.

## Fix

The file of a withdrawn KEEP is withheld, unless the node has that content or a later edit live. A guarded KEEP whose guard is live would have had no effect, so its
file is not withheld. The rename of a directory without a live record is published; in the first history, that revives an empty directory.

The first attempt failed twice. A row's base has no dots of KEEPs, so the withdrawal reported no row. And the checkpoint's merge had started a rebase of that row, which overwrote it.
The withdrawal now waits for such a step.

Publishing every such KEEP was rejected: it revives deleted files after a restore, which is supported, for the sake of clones, which are not.

## Test

`CollectedRenameScenarioTest`. Six of its eight cases fail without the fix.
