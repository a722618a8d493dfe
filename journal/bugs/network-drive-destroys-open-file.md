# On a network drive, a replaced file was deleted under another machine's handle

**Found by.** A review by a model of the cases that had been called undecidable.

**Symptom.** Beyond the budget of the retained files, a save through that handle was destroyed (E1).

**Cause.** A listing of local descriptors, or a local reboot, passed for a proof.

**Fix.** On NFS, SMB, Ceph, 9P, GFS2, OCFS2, AFP and WebDAV no retained file is deleted. Nor is it on FUSE or an unknown type, unless Linux shows a block device, as for ntfs-3g. The warning tells the user how to free the space. The test that required the last version to
arrive on a full drive is replaced by one that requires the save to survive.

**Cost.** Every replaced version stays on such a drive until a user deletes it, and installs wait once it is full. That includes local layers such as gocryptfs and mergerfs,
which cannot be told from sshfs. The first fix had left out all of FUSE for their sake.

**Tests.** `RetainedFileLimitScenarioTest#handleOfAnotherMachine*`, `LinuxFileSystemTest#unknownType*`, and on bindfs `fuse_destroys_open_file.py`, which fails on 045537e3. With bindfs's default attribute cache it passed there too, probably because a stale link count made the file look used. Never run on a network drive.
