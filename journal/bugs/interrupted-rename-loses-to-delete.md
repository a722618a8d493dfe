# An interrupted large rename lost most of its files to a concurrent delete

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A device went offline after the first segment of a directory's rename. Another then published its concurrent `rm -r`. 226 of
3,000 files remained, also after the renamer's return.

**Cause.** The deleter withdrew the directory's delete, because its move was merged, but deleted the files that had no move or only a follow-up. Those
deletes then looked like deletes of single files. The renamer also dropped its remaining moves where a follow-up had the same target, so they
protected nothing from a later delete either.

**Fix.** A deleter that deletes a file which the directory's renamer has not moved deletes the directory too. The directory is published again, and so is each
file when its move arrives. A user's move is published even if a follow-up has put the file in place.

**Rejected.** Letting follow-ups protect: they also move files that the renamer never had, which the deleter may have created and deleted itself.

**Limits.** The files of the unpublished moves are absent on other devices until the renamer returns.

**A reused name.** The directory's delete is then in the spool, and is sealed before those of the files, so it was still withdrawn and those files were lost for good.
It now looks at the queued deletes below it, which lists the tree once. `RenameLossScenarioTest#interruptedRename*` shows it.

**Cost.** Two more records for the directory, and one for each file that has a follow-up.

**Test.** `PartialRenameScenarioTest`. The tester's script races a pause with the publication, so it is no regression case.
