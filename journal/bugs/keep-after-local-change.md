# Keep deleted the file everywhere, or published other bytes

**Found by:** an independent tester (a model).

**Symptom:** After an unpublished delete of the main file, keeping its version deleted all versions. After a copy's delete or a
later save, the page's Keep published other bytes than its card showed.

**Cause:** The command trusted the index, which is behind the disk while nothing is published. The page passed only a file name,
and every dot of a file's base counted as shown by it.

**Fix:** The command reads the kept file first, and refuses if it is absent. The page and the rules also pass the version, whose
content the file must have.

**Cost:** One `stat`, and a hash if the file has changed.

**Test:** `ResolutionScenarioTest`, `page_requests.py`.
