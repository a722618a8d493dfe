# An image from before a blocked change passed for the current working copy

**Symptom.** Seeds 62154 and 68582 of 1fcf6210: after the restore of a disk image, the device published a directory's delete and an old version as its user's changes.

**Cause.** The change counter rises when content is copied or an operation starts its upload. A new directory or link in a blocked queue, as without write access, does neither.

**Fix.** The timer that syncs such a queue also counts a change. An image that is restored before that timer fires still passes.

**Test.** `ChangeDuringRebuildScenarioTest#imageFrom*`.
