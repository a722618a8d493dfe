# Under umask 077, an edited owner-only file that was renamed over another became readable

**Found by.** An independent tester (a model), on real processes.

**Symptom.** On a device with umask 077, an owner-only file was edited and at once renamed over a shared one. The other devices got its content with mode 0644.

**Cause.** A save publishes only the flags that differ from its path's former file, which the umask had made owner-only too. The renamed file's own version counted only if its content was unchanged.

**Fix.** A save whose inode had an owner-only version at another path stays owner-only, if the file still is.

**Open.** If the edit gives the file a new inode, as `sed -i` does, and the rename precedes its capture, nothing relates the new file to the owner-only one. Not attempted: the disk then equals that after a delete and an ordinary save.

**Cost.** Under that umask, a temporary file that is captured, written further and renamed now [makes its document owner-only](umask-save-makes-file-owner-only.md), as an unchanged one did.

**Tests.** `PermissionScenarioTest.editedFileThatIsRenamedOver*`, and the expected failure `replacedFileThatIsRenamedOver*`; `umask_rename_exposes_owner_only_file.py`.

**Also open.** An independent tester (a model) showed the same leak for `ln -f private shared`, and for a rename through a temporary name that lasts 3 s. By reading, `Save.inheritRestriction` needs a rename source, and neither has one.
No fix was attempted. `umask_link_exposes_owner_only_file.py` shows both.
