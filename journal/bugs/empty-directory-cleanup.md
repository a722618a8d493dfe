# Removing empty directories stopped installs and the spool

**Found.** By an independent tester (a model). After `find . -type d -empty -delete` nothing was installed, and offline saves were
lost, until a restart.

**Cause.** The directories in `.flette/files` were created only at a start, and the spool ignored its errors.

**Fix.** The spool creates its directory before each copy, and a failed install creates all of them before its retry. Neither
creates `.flette` itself. A failed copy is retried and reported.

**Test.** `QueuedSaveScenarioTest.removalOfEmptyPrivateDirectoriesStopsNeitherInstallsNorTheSpool`; the regression case
`empty_directory_cleanup`.
