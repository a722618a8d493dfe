# A bundle that is saved in the mount loses its pin

**Found by.** An independent tester (a model), with `mount_bundle_save_loses_pin.py`.

**Symptom.** After `mv Site.gdb Site.old; mv Site.new Site.gdb; rm -r Site.old` in the mount, the pin names the deleted backup, so the bundle can be evicted and later files are absent.
Seen once: an excluded subdirectory moved to the backup's name on every device. The same save in the working copy keeps both. It breaks OD3.

**Cause.** By reading: the mount waits for the capture of each directory's rename, so the daemon never sees both renames together.

**Failed attempt.** `OverlayTree.renamePath` skipped that wait for a directory without absent entries. The script still failed. The second rename lists its target and checks its source,
and by reading both requests wait for the pending capture too. Without those, the mount could replace a directory that has absent entries.

**Cost.** None, since the code is unchanged.

**Test.** That script, an expected failure.
