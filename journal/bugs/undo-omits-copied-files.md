# An undo omitted files whose bytes equalled a new file's

**Found by.** An independent tester (a model), in a browser.

**Symptom.** 100 of 300 deleted files had new copies. The notice counted fewer than 300, and only those returned.

**Cause.** A delete counted as half of a rename if any new file of its segment had the same hash.

**Fix.** It counts as such only if the new file has the same time and another extension. Any other rename is a move.

**Attempts.** A scenario with the same steps passed without the fix, so the test uses real processes.

**Cost.** 100 renames that are published as deletes and creations raise a notice.

**Test.** `regressions/files/page_requests.py undo_with_equal_files`.
