# Saves in a burst were not spooled before a lost link was detected

**Found.** By an independent tester (a model). Sixty files were saved three times while the servers were silent. The first two
saves of about ten files were in no history.

**Cause.** Only interactive uploads were monitored for a stall. The rest of a burst is in the bulk lane, and most of it waits
unread for a transfer slot.

**Fix.** While an upload runs and the folder makes no progress for 1 s, `SpoolSteps` also copies the bulk edits and the queued
saves, 512 per second.

**Wrong guesses.** Copying queued new files too made an import on a slow link read every file early, which `ImportScenarioTest`
forbids.

**Cost.** On a link so slow that a commit takes seconds, queued edits are copied too. Until the loss is detected, about 12 s, no
copy is made of a new file that waits for a slot or is part of an import, or of an unread file whose read may give it another
base.

**Still open.** On real processes, `burst_during_silent_outage.py` still lost 3 of its 180 saves of existing files in one run. That was
not traced.

**Test.** `QueuedSaveScenarioTest.burstsOfSavesBeforeALostLinkIsDetectedAreKept`.
`burstsOfNewFilesBeforeALostLinkIsDetectedAreKept` is the expected failure for new files.
