# Under umask 077, some renames make a shared directory owner-only

**Found by.** An independent tester (a model), on real processes.

**Symptom.** On a device with umask 077, a user runs `mv Plans Archive; cp -a Archive Plans`, or `mv Plans/Sheets Staging; rm -r Plans; mv Staging Plans`, within 1 s.
The renamed directory is then owner-only on every device. Nesting it in a new directory of its name does that in some runs.

**Cause.** Not traced. These renames are probably captured as new directories, whose permissions are those on the disk.

**Fix.** Open; not attempted.

**Cost.** None, since the code is unchanged.

**Test.** `umask_rename_makes_directory_owner_only.py`, an expected failure.
