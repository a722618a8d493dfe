# A directory's delete took the time of an earlier delete in it

The page's test of an undo failed twice under load. With 20 busy processes on the same 4 cores, 1 of 8 repetitions on ccf6866 showed "restored 149 items" instead of 150.
Its history had the directory's delete 10 s before those of its 149 files, at the time of a file that was deleted on purpose.

**Cause.** A directory's delete must not arrive after its children's, so the first child's delete that is published brings it along. It also gave it its time.
Under load, that child was the early one. The directory then belonged to no mass delete, so the undo did not restore it, and only created it for its files.

The first suspects were the message's timeout of 8 s and a notice that grew during the dialog. The test was right, and is unchanged.

**Fix.** Such a delete keeps the time at which the directory was found absent.

**Test.** `RestoreOutcomeScenarioTest.directoryDeleteDoesNotTakeTheTime*`, which gives 149 without the fix.
