# Saves were not spooled while the folder still counted as writable

**Found.** By reading the code for other waits that precede the spool. Scenarios then lost saves on full servers, and in the
seconds before a cut link is detected.

**Cause.** Only a folder without 10 connected servers spooled. A rejected or hanging upload held its save in memory, and the next
save replaced it.

**Fix.** A rejected save is spooled, and a later save is read during the backoff. `SpoolSteps` also copies the file beside an
interactive upload that makes no progress for 1 s; the copy is dropped if that upload commits the same bytes.

**Wrong guesses.** Spooling every rejected save failed `FullGridScenarioTest`: a file that was too large blocked its own delete,
and a smaller replacement, until the grid had space. In those two cases the rejected saves now move to `.flette/discarded`.

**Cost.** One local copy for each save that takes over 1 s without progress. A large save that waits for a transfer slot is not
copied until the connection loss is detected.

**Test.** `QueuedSaveScenarioTest.savesThatFullServersRejectAreKept`, `savesBeforeALostLinkIsDetectedAreKept`,
`rejectedSaveOfARemovedFileIsKeptLocallyAndDelaysNoDelete`.
