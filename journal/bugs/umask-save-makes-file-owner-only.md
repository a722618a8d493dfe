# Under umask 077, a save through a temporary file makes a shared file owner-only

**Found by.** An independent tester (a model), on real processes.

**Symptom.** On a device with umask 077, a program writes `doc.txt.new`, and renames it over `doc.txt` 0.5 s later. The document is then owner-only on every device. A save in place keeps mode 0644.

**Cause.** By reading, the temporary file is captured as a new file, which has the umask's mode. Its rename passes that on, as the rename of any owner-only file does.

**Fix.** Open; not attempted. A file that its user has created as a private one leaves the same evidence, and dropping the flag would [expose it](umask-rename-exposes-owner-only-file.md).

**Cost.** None, since the code is unchanged.

**Test.** `umask_save_makes_file_owner_only.py`, an expected failure.
