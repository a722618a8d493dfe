# The page published withheld paths that it had not listed

**Found by.** A model, by reading.

**Symptom.** The overview lists only the first blocked paths, but "Publish withheld files" published all withheld ones, and any that had been withheld since the last refresh.

**Cause.** The request named only the folder.

**Fix.** The button opens a dialog with the whole list. Its request has that list's digest, which the daemon compares in the same loop task as the release.

**Cost.** One more click. The daemon refuses if the list changes while the dialog is open.

**Tests.** `LocalApiTest.publishesWithheldFilesOnlyIf*`; "withheld files are explained and can be published" in `page.test.js`.
