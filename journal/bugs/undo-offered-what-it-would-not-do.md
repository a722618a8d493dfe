# The page offered restores without checking what they would do

A notice offered all files after a colleague had restored half. "Undo delete" in an excluded directory restored nothing, and left a warning about the exclude
that the page could not clear. A directory restore ran without a preview, also to a future time.

**Cause.** Each offer was made from the request alone, and not from the present state.

**Fix.** A notice counts the files that have returned. The undo's preview counts only files that this device syncs, and offers to sync the other directories.
An unmatched exclude has a button that removes it. A directory restore shows its dry run first, and compares its time with the servers' clock.

**Tests.** `MassDeleteScenarioTest.undoOmitsTheTreesThatWereNotConfirmed`; "an undo offers to sync a directory" and "a directory is restored to a time" in `page.test.js`.
