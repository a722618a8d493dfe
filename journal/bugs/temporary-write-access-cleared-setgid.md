# Temporary write access cleared a directory's setgid bit

An install changed a directory from 2555 to 0555, so later files there got their creator's group.

**Cause.** The daemon adds the owner's write permission for one operation, and restores the mode. Linux clears the setgid bit in every `chmod` by a user
outside the directory's group, without an error.

**Fix.** The daemon leaves such a directory alone, and reports its changes as blocked, with both remedies. It cannot both install and keep the bit:
a change of the ACL clears the bit too, and after a `chgrp` to its own group it could not give the directory back.

**Test.** `read_only_directory_loses_setgid.py`. Its first form expected the install as well. The control, with the user in the group, still does.
