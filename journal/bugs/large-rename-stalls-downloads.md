# A rename of 100,000 files stalled its device's downloads

**Found by.** An independent tester (a model), on real processes.

**Symptom.** The renaming device finished 40 to 110 tasks a second, and had 48 of a colleague's 300 files after 75 s.

**Cause.** Every finished task visited all sources of possible renames, and the vanished directory had left one per file.

**Fix.** `RenameCandidates` keeps the finished sources in a set of their own, and removes only those.

**Cost.** None measured.

**Test.** `rename_stalls_downloads.py`. The simulator's time does not include computation, so no scenario shows it.
