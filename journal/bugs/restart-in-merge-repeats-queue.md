# A restart during a checkpoint's merge repeated a disk image's queue

**Found by.** The first test of that path, which had been listed as a lead.

**Symptom.** A restored disk image has queued saves that were published and replaced long ago. Its daemon restarts while it applies the checkpoint. It then published them again: a deleted file returned, with a false conflict.

**Cause.** The resumed merge looked for the device's forgotten dot among the latest dots. That lookup omits every dot outside the knowledge, which a merge extends only at its end, so it never found one.

**Fix.** The resumed merge takes the latest dots within the checkpoint's vector.

**Cost.** From the code: the segments that the checkpoint skips are not read again, so such a restart can withhold saves that the first run would have recognized.

**Test.** `DiskImageScenarioTest#restartDuringTheMerge*`.
