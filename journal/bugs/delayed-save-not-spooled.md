# A save that a suspected restore delayed was not spooled

Found by a model that traced the waits of the promise checker. Of four offline saves of earlier contents, three never reached the
history.

**Cause.** The delay came before the spool, and the next save overwrote the file.

**Fix.** The save is copied at once, but queued only when a read finds it overwritten or removed. An ordinary spooled copy would
publish the files of a real restore, which writes each path once. Empty files are not copied, because some restore tools create
each file empty first. It costs one local copy per delayed save, and a new table in the index.

**Test.** `BoundedDelayScenarioTest.delayedOfflineSavesReachTheHistory`.
