# A renamed file was at neither name after its directory's rename

**Found by.** The promise checker's long plan on `f2541bbd`: a version was missing for 1 to 8 s on devices that were catching up.

**History.** `mv D/a D/b`, a new `D/a`, then `mv D F`. A device merges the last two before the first.

**Cause.** The old file is hidden behind the new one, and [stays on disk](renamed-file-missing-behind-backlog.md) until its rename arrives. That rule looked only at the main file,
and only at the nodes of its own path. After the directory's rename the hidden node was at `F/a`, so `D/a` was removed. A conflict copy was removed even without that rename.

**Fix.** `FolderIndex.hasDeparted` follows any local file to its node's path, and the removal of such a file waits. `D/a` stays beside `F/` until the rename arrives.

**Test.** `InstallOrderScenarioTest#renamedVersionsOutlastALaterChangeWhileTheRenameIsUnreadable`. All three rows fail without the fix.
