# Commands failed while the temporary directory was full

**Found by.** A model, while it fixed [the start of the daemons](restart-with-full-temporary-directory.md). The second cause was found by the test below.

**Symptom.** `grid status` and every other command that connects to the servers exited with "No space left on device". A daemon did too, if the
disk had no room for a new directory; the earlier test's tmpfs always had.

**Cause.** `GridConnection` kept its copy of the membership in a temporary file. `SqliteLibrary` created a directory even if it extracted nothing.

**Fix.** The copy is in memory, and the directory is created only if the build has not extracted the library.

**Cost.** None.

**Test.** `regressions/load/commands_with_full_temporary_directory.py`.
