# The save of a bundle undoes a colleague's concurrent changes

**Found by.** An independent tester (a model), on real processes. 0b4be7ca passes; 82e7e11d is the cause.

**Symptom.** An application saved a bundle by renaming a copy with one changed file into place. A colleague's concurrent `chmod 700` of the bundle or a subdirectory
was lifted on every device, their own included. Of the files with unchanged bytes, one that they had made read-only was writable, a deleted one returned, and a renamed one had both names.

**Cause.** One file with other bytes now makes the directory a re-creation (`RecreatedDirectories.isLostVersion`), so every entry is deleted and created.
`RowCapture.addRecreations` gives the new directories no sources, and a new file takes only the owner-only flag from its sources.

**Fix.** A re-created directory inherits a concurrent `chmod 700` (477c9abb). The rest is open.

**Failed attempt.** 0e8a8996 took a directory for a save, and no re-creation, if all of this held:

| Evidence | Source |
|---|---|
| It was renamed into place. | inotify's event. Or its change time is at most 1 s after its modification time, and its parent's modification time at most 1 s after that. |
| It was complete at most 1 s earlier, and is no other synced directory. | Its modification time, or the change time of a sampled file |
| At least half of the 32 sampled files are unchanged. | Their hashes; for a file over one chunk, its size |

Such a save was an edit of the changed files, so it replaced those of a concurrently renamed directory. A tester [made six other replacements pass for it](replaced-directory-passes-for-bundle.md).
That loss is worse than a returning file, and no threshold excludes it, so the change was undone.

**Options that were not built.** No operation gives an unchanged file both outcomes, since a node has one path:

| The unchanged file | Against a delete of the file | Against a rename of the directory |
|---|---|---|
| Is a new node | Returns | Is in both |
| Stays in the deleted directory | Stays deleted | Is missing in the new one |
| Moves to the new directory | Returns | Is missing in the renamed one |

Timestamps alone were not enough: a small bundle is written and renamed within one tick of the kernel's clock.

**Cost.** None.

**Test.** Expected to fail: three tests of `BundleSaveScenarioTest`, and `bundle_save_undoes_concurrent_changes.py`.
