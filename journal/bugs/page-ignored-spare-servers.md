# The page was green without a spare server

With 2 of 12 servers down, one more failure would stop all saving.

**Cause.** The gauge judged reading by its margin, but saving only by whether it worked. It also counted full and draining servers as able to save.

**Fix.** The gauge counts the servers that can take a save, and is green only with a spare one, or in a healthy grid of 10. The overview and `flette status` warn
when exactly 10 servers of a larger grid are reachable.

**Test.** "the grid's picture shows a stopped server" in `page.test.js`.
