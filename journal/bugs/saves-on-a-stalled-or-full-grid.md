# Saves were not spooled while the folder still counted as writable

**Found.** By reading the code for other waits that precede the spool. Scenarios then lost saves on full servers, and in the
seconds before a cut link is detected.

**Cause.** Only a folder without 10 connected servers spooled. A rejected or hanging upload held its save in memory, and the next
save replaced it.

**Fix.** A rejected save is spooled, and a later save is read during the backoff. A hanging upload is covered by
[burst-during-a-silent-outage.md](burst-during-a-silent-outage.md).

**Wrong guesses.** Spooling every rejected save failed `FullGridScenarioTest`: a file that was too large blocked its own delete,
and a smaller replacement, until the grid had space. In those two cases the rejected saves now move to `.flette/discarded`.

**Cost.** One local copy for each rejected save.

**Test.** `QueuedSaveScenarioTest.savesThatFullServersRejectAreKept`, `savesBeforeALostLinkIsDetectedAreKept`,
`rejectedSaveOfARemovedFileIsKeptLocallyAndDelaysNoDelete`.
