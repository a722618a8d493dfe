# Files that were moved into a reused directory name went to the renamed directory

**Found by.** An independent tester (a model), on real processes.

**Symptom.** After `mv Current Archive; mkdir Current; mv Inbox/* Current`, another device moved the files to `Archive`, with a
false conflict.

**Cause.** Only the version of the new directory tells other devices that its entries are not left behind. A suspected restore
delayed that version for 30 s, while the moves into it were published at once.

**Fix.** Saves and moves below a vacated path wait for the new directory's version, and end its delay. A move cannot wait if the
directory itself waits for the rename, as after an offline period. A follow-up therefore also skips an entry that the renamer
moved there after its rename. Review found the same mistake for two directories: a file created offline in the first `Current`
followed the rename of the second. Its author now sees that the IDs differ, and publishes a new `Current`.

**Cost.** One more commit before the first entry of such a directory. If the file is published first, `LaterDirectories` sees that
its record and the second directory are concurrent, and forgets the rename. A device that restarts between the two renames, or merges
the file as part of a postponed import, can still follow the second.

**Test.** `FollowUpScenarioTest.filesThatAreMovedIntoAReusedNameStay`,
`renamersMoveStaysIfItStopsBeforeItPublishesTheNewDirectory`, `fileDoesNotFollowALaterDirectoryOfTheSameName`,
`fileThatIsPublishedWithoutTwoRenamesDoesNotFollowTheSecond`, and
`reused_directory_name.py`.
