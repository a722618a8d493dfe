# An undo restored unticked files

**Found by.** An independent tester (a model), in a browser.

**Symptom.** A colleague deleted more while the dialog was open. "Restore 150 files" restored 340.

**Cause.** The notice grew under the same time, and the omitted names were read relative to its new directory.

**Fix.** The page sends the count that it showed, and the daemon refuses if that has changed.

**Cost.** None measured.

**Test.** `page.test.js`: "an undo is refused if its notice has grown since the dialog opened".
