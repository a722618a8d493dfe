# An ignore rule turned a queued rename over a file into a delete of that file

**Found by.** Simulator seed 63502 on edcc76df.

**Cause.** `mv draft final` over an existing `final` queues a REMOVE of that node and the SAVE of a new one. An ignore rule for `final` withdrew the SAVE, as it
does any new file. The REMOVE was then published alone, although no user had deleted `final`.

| Option | Result |
|---|---|
| Publish both, like a queued edit | The new node's content may never have been shared, so that can leak it. |
| **Withdraw both** | Chosen. It is the outcome that the rule would have had before the rename. |

**Fix.** `CreationFilter.includeOverwrites` adds the REMOVEs, unless the user has deleted or renamed the new file since. The row gets the overwritten versions as its base,
so the end of the rule publishes an edit, and no conflict.

**Test.** `IgnoredOverwriteScenarioTest`.
