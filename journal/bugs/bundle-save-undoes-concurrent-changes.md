# The save of a bundle undoes a colleague's concurrent changes

**Found by.** An independent tester (a model), on real processes. 0b4be7ca passes; 82e7e11d is the cause.

**Symptom.** An application saved a bundle by renaming a copy with one changed file into place. A colleague's concurrent `chmod 700` of the bundle or a subdirectory
was lifted on every device, their own included. Of the files with unchanged bytes, one that they had made read-only was writable, a deleted one returned, and a renamed one had both names.

**Cause.** One file with other bytes now makes the directory a re-creation (`RecreatedDirectories.isLostVersion`), so every entry is deleted and created.
`RowCapture.addRecreations` gives the new directories no sources, and a new file takes only the owner-only flag from its sources.

**Fix.** A re-created directory inherits a concurrent `chmod 700` (477c9abb). Its cost is not measured.

**Open.** The rest: see [the rule](replacement-removes-renamed-version.md).

**Test.** `bundle_save_undoes_concurrent_changes.py`.
