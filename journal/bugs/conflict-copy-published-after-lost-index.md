# A conflict copy was published as a file after a lost index

**Found by:** the simulator (seeds 5447 and 8013 of `237013b3`).

**Symptom:** An old conflict copy appeared on every device as an ordinary file.

**Cause:** A rebuild does not match an unrecorded file that has the bytes of a moved or removed one, because it may be that file under
a former name. That also held for a copy, although its name identifies its version.

**Fix:** A copy is matched at once.

**Cost:** None.

**Test:** `RedundantVersionScenarioTest.replacedCopyWithTheBytesOfARemovedFileIsRecognizedAfterALostIndex`.
