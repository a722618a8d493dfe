# A power loss emptied a rewritten file everywhere

**Found by.** An independent tester (a model): `power_loss_empties_rewritten_file.py`.

**Symptom.** `tar` wrote files again with the same bytes. After a successful wait and a power loss, they were empty on every device.

**Cause.** Only an upload or a spooled copy synced a file. One with the bytes of its row needs neither.

**Fix.** The read syncs such a file if its metadata has changed.

**Cost.** One sync per batch of reads that has a rewritten, touched, renamed or `chmod`ed file.

**Test.** `TimestampScenarioTest#rewriteWithTheSameBytes*`.
