# The open overview kept a folder after `folder leave`

**Found by.** An independent tester (a model).

**Cause and fix.** Cards were only added. One is now removed when the status lacks its folder.

**Test.** "a folder that is left disappears from the open overview" in `page.test.js`.
