# The page said "Up to date" above a warning, or while the daemon hung

**Found by.** An independent tester (a model), in a browser.

**Symptom.** The headline ignored a file that was listed as not synced. With a stopped process the page did not change.

**Cause.** Warnings were not counted, and the poll had no timeout.

**Fix.** They count. After 15 s without an answer the page says so, until one arrives.

**Cost.** None measured.

**Test.** `page.test.js`: "a warning names the file and its cause" and "a daemon that hangs is reported until it answers again".
