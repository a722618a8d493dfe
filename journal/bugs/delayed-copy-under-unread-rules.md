# An ignored file was published from its delayed copy

**Found by.** Simulator seed 37940 on d659c3eb (leak).

**Symptom.** The read of a new `.fletteignore` failed. Its user deleted it, and a file that it covered, before the next read. That file entered the history.

**Cause.** The file waited for the rules, and got a delayed copy. Its delete then captured the copy, and no known rule covered it.

**Fix.** A new file gets no delayed copy while the ignore file is unreadable. Such a save is reported as blocked, and only its last content is published.

A covered file that *stays* after a never-read ignore file is deleted is published, as if the daemon had been stopped throughout.

**Test.** `QueuedRuleScenarioTest#fileIsNotPublishedIfItIsDeletedWithARuleThatWasNeverRead`.
