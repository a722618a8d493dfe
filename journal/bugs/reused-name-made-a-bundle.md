# One reused name made a new directory a saved bundle

**Found by.** A review of the undecidable cases (a model).

**Symptom.** `rm -r D; mkdir D; echo > D/a` deleted `E/b`, after a colleague had concurrently renamed `D` to `E`.

**Fix.** A replaced directory is new if no former file has survived and one of their names is unused. A replaced file in it waits for the scans, and for 1 s if a name is missing
or the directory had 32 files or more. It then becomes a new node, even with equal bytes.

A renamed directory follows the same rule: it is a move unless its old name gets all of up to 32 sampled children again. One child used to suffice, which explains seed 47051 on 8dc5638d.

**What failed.** With 41 files, 32 new ones still followed the rename. The deleted directory stays implied until its last file is deleted, so the installer had added it to the row again,
and the next action saved it and chose it as the parent. Actions now omit it. Omitting it from a directory's own rename too broke four scenarios of late renames.

**Limit.** If the daemon stops between the capture of the directory and that of a replaced file, that file is an edit.

**Tests.** `ReplacedDirectoryScenarioTest#directoryThatLacks*`, `#renameWhoseOldName*`.
