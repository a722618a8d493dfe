# A version that two users had kept vanished from every device

**Found by.** The promise checker, in the long plan: P4, until the end of the run.

**Symptom.** Two users kept one version of a conflict, and deleted different copies. A third device then published an edit of a
long-replaced version. The kept version was left only in the history.

**Cause.** Each choice publishes a substitute, and the second had replaced the first. The edit had merged only the first, so its context
covered the original without listing it as a survivor. The second user's device took that for an edit of the original, and withdrew
the last substitute.

**Wrong guess.** Another save arrived in the same second as the loss, and was suspected first.

**Fix.** The [search of the history](substitute-against-concurrent-edit.md), which was written for another bug, omits what an
earlier choice of the same save has replaced.

**Cost.** None of its own.

**Test.** `RepeatedChoiceScenarioTest`, which loses the version on 4f978e37.
