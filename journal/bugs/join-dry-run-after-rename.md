# A join's dry run predicted uploads for files that the join removed

**Found by.** An independent tester (a model), on real processes.

**Symptom.** Old copies of renamed files were listed as `upload` or `conflict`.

**Cause.** A version was compared only at the path where it was written.

**Fix.** It is also compared at each path that its file had.

**Cost.** The dry run reads the log twice. It has its own walk over the files and versions, because the join's needs a daemon and an index. The
rules for the names of copies, for withheld files and for the selection are the join's code; its own had missed incoming copies, for example.

**Test.** `regressions/files/join_dry_run_after_rename.py`; `MaintenanceCommandTest.joinPreviewRecognizesAnIncomingCopy`.
