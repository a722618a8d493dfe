# A selection lost a directory whose new name had quotation marks

**Found by.** An independent tester (a model), on real processes.

**Symptom.** The include followed the rename only until the next start.

**Cause.** The file's syntax could not hold the name, and the error was only logged.

**Fix.** Such characters are written as `<U+0022>`.

**Attempts.** Backslash escapes are taken by Windows paths. Percent escapes would change the meaning of existing names such as
`My%20Files`.

**Cost.** None measured.

**Test.** `SelectionSettingsTest`, `regressions/files/selection_follows_quoted_name.py`.
