# A directory with mode 0555 received no versions

An independent tester (a model) made a directory read-only on a device whose daemon is an ordinary user. A colleague's edit in it never
arrived, because that mode is not synced and a rename needs write access to the parent.

On Linux, a denied change is now repeated with the owner's write permission added, which is removed again afterwards. Syncing the mode was
rejected: Windows lacks it, and it would need a format change. Cost: a crash in that instant leaves the directory writable for its owner.
On macOS, and in a directory of another user, the path is still only listed as blocked.

Test: the script `read_only_directory`, since permissions do not bind the root user that may run the Java tests.
