# `admin invite` overwrote any file

**Found by.** An independent tester (a model), by reading the code.

**Symptom.** A mistyped name replaced a key backup, or the administrator key itself.

**Cause.** The command must renew an invitation, and replaced whatever had the name.

**Fix.** It replaces only an empty file or a valid invitation.

**Cost.** A damaged invitation must be removed first.

**Test.** `AdminCommandTest.inviteReplacesOnlyAnInvitation`.
