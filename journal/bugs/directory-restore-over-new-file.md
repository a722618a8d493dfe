# A directory restore overwrote a new file, or skipped the old one silently

**Found by.** An independent tester (a model), in a browser.

**Symptom.** After the same steps as in [the single restore](restore-of-renamed-and-deleted-file.md), a restore to a time replaced
the new file. With `--missing-only` it counted the old one as unchanged.

**Cause.** The restore went by path.

**Fix.** The deleted file returns under its last name. If another file has that name, the path is skipped and reported in both
modes.

**Cost.** A file that was deleted and created anew is no longer reverted by a plain restore. `--remove-new` or `--output` does
that.

**Test.** `RestoreIdentityScenarioTest#reportsANameThatAnotherFileHas`.
