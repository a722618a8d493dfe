# The oracle rejected a conflict that a stop makes necessary

**Symptom.** Seeds 243, 1508, 4409, 5206, 6141 and 6877 of 1802e179 failed P2. In each, a document has had a lock file, a colleague's version is installed, and a user
overwrites it. The daemon stops before it captures that save, and then publishes a conflict.

**Cause.** The lock file could have returned and vanished during the stop, so the save has [the evidence of a stale one](../stale-saves.md#what-stays-undecidable).
758c0bad chose the conflict, which keeps both versions, but the oracle did not learn that case.

| Seeds | Variant |
|---|---|
| 1508, 6141 | A save in place during the stop, or 1 ms before a crash |
| 5206 | A delete before the stop, and a new file within the 30 s for which that delete waits |
| 6877 | On Linux the user did reload, but the crash followed 0.4 ms later and lost the event. |
| 29276, 29638 and 27263 of 2d053e98 | A wait preceded the reload's event; the save raced with the start; a new lock file preceded the capture. |
| 243, 4409 | The stop was a power loss. The new uptime exceeded the stored one, so the device took it for a crash. |

**Fix.** `UnobservedSaves` makes that one edge of the ancestry uncertain. Without an earlier lock file, a stop before the capture, or a save, the conflict is still rejected. So it is after a reload that left evidence.

**Test.** `UnobservedSavesTest`. The six seeds pass on 1802e179 with this oracle.
