# A version was installed under the vacant name of a locked document

An independent tester (a model) renamed a locked document away for 8 s, as some applications do during a save. A colleague's edit
was installed under the name, and the save replaced it without a conflict: only replacements looked for a lock file.

Creations and moves now look too, if a file has left the name within 10 minutes, and the version appears as an incoming copy. Holding back the
delete was rejected, since a crashed application's lock would block it until a reboot. The list of vacated names is in memory.

Another independent tester (a model) found two faults in the first attempt. It held every name that a lock matches, so `plan.dwl` kept a colleague's new
`plan.dxf` out of the folder. And it missed an application that keeps only a descriptor: the file is now also looked for, by inode, under the other names
of its directory. One that is deleted while it is open is not found.

Tests: `LockGapScenarioTest`, and the scripts `install_during_locked_save`, `similar_lock_blocks_new_file` and `install_during_descriptor_save`.
