# A loaded lockless document loses its protection if a colleague renames it over another file

**Found by.** An independent tester (a model).

**Symptom.** An editor has loaded `facade.psd`. A colleague renames it over the existing `used.psd`, and then saves it. The stale save at `used.psd` replaces
that unread version with no conflict. The history keeps it. It breaks BR3 and WC31. If `used.psd` did not exist, both versions survive. 5f4f715c has this too.

**Cause.** Not traced. By reading: `LoadedDocuments` copies the record of a loaded document to the target of a move, or to a path that an install creates.
An install that replaces a file consults only the record of that path.

**Fix.** Open; none was attempted.

**Cost.** None, since the code is unchanged.

**Test.** `regressions/files/document_renamed_over_another_overwritten.py`, an expected failure. It passes with `--control`.
