# Without access times, a stale save replaced the unread version

**Found by.** A review by a model of the cases that had been called undecidable.

**Symptom.** On such a macOS or Windows volume, a lockless document, or one whose lock file had a gap, was not protected (E2, E4).

**Cause.** Unknown counted as read.

**Fix.** Unknown counts as loaded and unread. The tests of these cases expected the overwrite, and now expect the conflict.

**Cost.** On such a volume, the first save after a colleague's version is a conflict even after a reload, if the type is lockless or the document has had a lock file
since the boot.

**Tests.** `StaleSaveScenarioTest`, the rows with `noatime`; `UndecidableCaseScenarioTest#*WithoutAccessTimes`. Never run on macOS or Windows.
