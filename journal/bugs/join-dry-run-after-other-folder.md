# `folder join --dry-run` calls every file outdated in a directory that another folder has used

**Found by:** an independent tester (a model).

**Symptom.** A device leaves folder a, and joins folder b at the same directory. The dry run prints "outdated" for each file, with 0 uploads and 0 conflicts. The join then publishes
all of them to the members of b, and makes conflicts.

**Promise.** The dry run lists what would happen to each file.

**Cause.** `JoinComparison.decideVerdict` returns `OUTDATED` for any file that `.flette/journal-v1` records, without checking that the joined folder knows that dot. The journal does not
name its folder. 045537e3 was not run.

**Fix.** A recorded version counts only if the folder's log or a base checkpoint has its dot.

**Cost.** From the code: one more listing of the bases.

**Tests.** `regressions/load/join_dry_run_after_other_folder.py`
