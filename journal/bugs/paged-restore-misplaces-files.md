# A restore of over 150,000 paths could put files under wrong directories

**Found by.** A reading suspected only that a conflict's peers on other pages were ignored. Pages of 2 paths, on the model's random histories, then differed
from one large page at 605 points in time.

**Cause.** Pages are ranges of home paths. An ancestor on another page took its name from the page's own chains, which miss a rename that was concurrent with them.
The second version of a conflict, on a later page, also claimed the name that the first had.

**Fix.** A page also reads the homes of its ancestors and peers, and of every node whose chain renames an implied directory. That costs at least one more pass per page.
A path that an earlier page has written gives later versions the names of conflict copies; this part has no test, because the page size is a constant.

**Test.** `PointInTimeTest#smallPagesHaveTheVersionsOfOneLargePage`.
