# A returning laptop removed the last copy of a version

**Found by:** two independent testers (models).

**Symptom:** A laptop renamed a file in conflict, or its directory, and a colleague deleted it. When the laptop returned after the
retention, it removed its conflict copy or replaced its own version. The history no longer had either.

**Cause:** An install took every acknowledged version for restorable. Only a main file without a live sibling was published again
from the disk; all others relied on the history.

**Fix:** `SwapRecorder.handleDisplaced` is the one place that releases a displaced file, and asks `RetentionTracker` first. Eight
times per retention, that records after a barrier which shown versions are replaced, which gives each a lower bound of its
replacement time. A file beyond the retention is published again if this device's rename protects it. Otherwise it moves to
`.flette/discarded`, with a warning. A row keeps it across crashes until then.

**Rejected:** Asking the servers costs a request for each replaced file. Holding the file until the history has answered blocks
its path while fewer than 10 servers are up. Moving it inside the swap removes the evidence that crash recovery reads.

**Cost:** A barrier, and a pass over the index if any path is unsettled, every 3.75 days at the default retention. After an
absence of 26 to 30 days, or in the first minutes after an upgrade, files are kept although the history has them. One new index row and one
flag.

**Test:** `LastCopyScenarioTest`, `renamed_conflict_after_retention.py`, `renamed_version_with_sibling.py`.
