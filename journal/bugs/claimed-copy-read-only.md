# A copy of a claimed file was read-only everywhere

**Found by.** An independent tester (a model), with `claimed_file_moved_to_other_folder.py`.

**Symptom.** `cp`, or a move to another shared folder, carried the mode of the protection, which no release ended. The manual listed the copy as a limit.

**Cause.** The copy is another inode, and each folder knows only its own protected files.

**Fix.** A new read-only file with the bytes of a file that any folder of the device protects is made writable, which is published as a `chmod`.

**Cost.** Colleagues can get the read-only mode for a moment. A copy that is meant to be read-only needs a later `chmod`. A move to another folder while the daemon is
stopped is not recognized.

**Tests.** `ClaimedDocumentScenarioTest#copyOf*`; the script.
