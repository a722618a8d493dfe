# A stale file of an incremental backup replaces a newer version

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A mirror by `rsync -a` read a file before a newer version arrived, and `.flette` afterwards. A daemon that starts on it publishes the old version everywhere, without a conflict. 0b4be7ca keeps the newer one.

**Cause.** From reading the code: `FileMatcher.postdatesCopy` of 57754231 takes the change time of the identity file for the time of the copy. An incremental backup copies that file only in its first run, so every later file counts as a save after the copy.

**Fix.** 5a9d86ef also requires that the change time of the file is within 100 ms of its modification time.

A mirror that copied a file within those 100 ms still reverted it. A file with the content and the modification time of a version is now that version, and no new save.

**Cost.** The match also compares the file's modification time with the version's. Not measured. [A slow save is undone](slow-save-after-copy-is-undone.md) because of the 100 ms.

**Test.** `mirror_reverts_newer_version.py`, also with `--immediate`.
