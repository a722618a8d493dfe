# A touch during a rebuild was published as a save

**Symptom.** Seed 17694 of ed2d2aac: after the loss of index and journal, a file was touched and then overwritten. Its old content was published again.

**Cause.** An unmatched file whose modification time postdates the rebuild gets a delayed copy, which is captured if the file is overwritten. That rule ignored that the rebuild had already hashed the same bytes with an older time.

**Fix.** A file that has the content of its earlier row gets no copy. The first attempt kept the old row instead, so the probe of the match rejected it.

**Test.** `ChangeDuringRebuildScenarioTest#touchOf*`.
