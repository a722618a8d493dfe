# A queued file followed the rename of a directory that it was never in

**Found by** `FollowUpScenarioTest#fileDoesNotFollowALaterDirectoryOfTheSameName`, when another fix changed the order of events.
On f8beba9a its scenario fails with 6 of 60 seeds.

**How it showed.** A file was created offline in `Current`. A colleague renamed `Current`, created it again and renamed it again.
The file moved to the second rename's target.

**Cause.** [Its author compares](reused-directory-name.md) the ID in the row of `Current` with that of the last renamed directory. If the second
directory was installed over the row between the merges of the two renames, the IDs were equal.

**Fix.** When a later directory takes over the row of a renamed one that has unpublished entries, `SwapRecorder` makes it a new directory.
The scenario passes with seeds 1 to 200.

**Test.** `ReplacedDirectoryRowScenarioTest#queuedFile*`.

**Cost.** One more directory record in that case. An entry that the first scan has not reached by then can still follow.
