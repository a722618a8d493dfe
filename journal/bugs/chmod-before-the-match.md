# A chmod during the rebuild of a copied root was never published

**Symptom.** After `cp -a` of a home and a start without servers, `chmod 600 f` stayed local, and both waits succeeded.

**Cause.** A copy may have lost its modes, so the match takes the row's mode as the base. A read with equal content updated that row, which absorbed the chmod.

**Fix.** A chmod that only adds bits keeps the old row and waits for the match, as new content does. One that removes a bit is still absorbed: restore tools create entries as owner-only and widen them
later, and publishing that could undo a colleague's restriction.

**Test.** `ChangeDuringRebuildScenarioTest#offlineRestriction*`.
