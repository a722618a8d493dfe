# A power loss empties a file that was written again with the same bytes, on every device

**Found by.** An independent tester (a model), on real processes. 045537e3 has it too.

**Symptom.** A user extracted an archive over a synced directory with `tar`, and `wait --until acknowledged` exited with 0. The laptop then lost power.
Each file whose bytes and modification time the archive had not changed was empty on every device. The one changed file was intact. The history keeps the versions.

**Cause.** A file with a new inode or change time, but with the row's hash and attributes, ends in `Step.UpdateRow` (`SaveRules`, `isUnchanged`). The row then
vouches for the new inode, and nothing syncs its data: uploads, the spool and `CaptureReader.syncHashedFiles` cover only saves and rebuilds. ext4 keeps the
name and loses the data, and the next scan publishes the empty file as an edit.

**Fix.** Open.

**Tests.** `power_loss_empties_rewritten_file.py`.
