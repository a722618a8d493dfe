# A copy's version was published again when it took the main name

**Found by:** the simulator (seed 8858 of `237013b3`).

**Symptom:** A device without inode numbers installed a conflict copy's version under the main name, removed the copy, and published the file.

**Cause:** A scan that raced with both steps paired them as a user's rename, by size and time. A rename over identical bytes is published.

**Fix:** A file that is still the one in the index has not been renamed over.

**Cost:** None.

**Test:** The row `same partner` of `ReconcilerTest`.
