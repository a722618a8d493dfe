# A renamed directory survived a delete without its excluded files

**Found.** By an independent tester (a model). A laptop that excludes `Draft/Photos` renamed `Draft` while a colleague deleted it.
The surviving directory had no photos.

**Cause.** A move names the versions that it protects, and took them from local rows, which an excluded file lacks.

**Fix.** The move of an unselected file names its live versions, which are then published again from the history.

**Test.** `QueuedDeleteScenarioTest.excludedFilesOfARenamedDirectorySurviveItsDelete`; the regression case
`excluded_files_lose_to_delete`.
