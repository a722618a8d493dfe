# `grid status` showed 10 shares for a server that had just got space

Found by the model test `RedundancyReportTest`, seed 900055.

**How it showed.** A server was removed while its only substitute was full. Right after that disk had grown, `grid status` showed every server as ready and 10 shares. Five segments had 9.

**Cause.** A status request reads the free space, and so ended the full state. Repair learned of that only at the next poll, up to 5 s later, and had nothing queued until then.

**Fix.** Whichever read ends the full state tells repair at once.

**Cost.** Not measured.

**Test.** `RedundancyReportTest#substituteThatHasJustGotSpaceCountsAsIncomplete`, and the seed.

**Wrong guess.** The first test passed without the fix: a server that learns of its full disk from a refused repair keeps that task queued.
