# No daemon started on a full disk that also held the temporary directory

**Found by.** An independent tester (a model), on real processes.

**Cause.** Every start extracted BoringSSL, SQLite and zstd there.

**Fix.** The build extracts them once, as it does for Windows. Releasing the home's reserve first was rejected: a loaded library keeps that space.

**Limit.** Only for Linux on x86-64 with glibc. [A later fix](commands-with-full-temporary-directory.md) removed two more uses of that directory.

**Test.** `regressions/load/restart_with_full_temporary_directory.py`.
