# A version was installed under the vacant name of a locked document

An independent tester (a model) renamed a locked document away for 8 s, as some applications do during a save. A colleague's edit
was installed under the name, and the save replaced it without a conflict: only replacements looked for a lock file.

Creations and moves now look too, and the version appears as an incoming copy. They use only the lock names that scans and events have
shown, so an import makes no more system calls. Holding back the delete was rejected, since a crashed application's lock would block it until a reboot.
Cost: a new file whose name a lock matches, such as `plan.dxf` beside `plan.dwl`, is an incoming copy until the lock is gone.

Tests: `LockGapScenarioTest`, and the script `install_during_locked_save`.
