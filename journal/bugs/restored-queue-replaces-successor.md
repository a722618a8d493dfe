# The queued save of a restored image replaced its own successor

**Found by** the simulator: P3, seed 40343 on f8beba9a.

**How it showed.** An image had two queued saves of a file whose directory a colleague renamed. Both were published, and the image was
then restored or cloned. It published the older save again, over the newer one.

**Cause.** While the device could read but not write, it recognized the file in the working copy as published, and made that version the
row's base. The row is also the base of the spooled saves. It no longer named the file either, so the older save was not found under its new path.

**Fix.** `RestoreDetector` recognizes the working copy's file only when the path has no spooled predecessor. Until then the file is queued like
any other, and each queued save is dropped in its turn.

**Test.** `StaleRecoveryScenarioTest#restoredQueueDoesNotReplaceItsOwnSuccessor`.

**Cost.** At most one more copy in the spool.
