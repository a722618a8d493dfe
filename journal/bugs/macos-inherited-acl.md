# On macOS, an installed file lacked its inherited ACL entries

Read from Apple's sources; neither the bug nor the fix has run on macOS.

**Cause.** `copyfile` copies only explicit entries, and keeps the inherited ones of the destination. That was staged in `.flette`, so a replaced file
got the root's inherited entries instead of its directory's. A new file did too.

**Fix.** `MacHost` reads and writes whole lists, in the external form of `acl_copy_ext`. A replacement gets the old file's list, and a new entry what `MacAcl`
derives from its directory by the kernel's rules.

**Tests.** Two in `MacFileSystemOnLinuxTest`, with a table in place of the system calls.
