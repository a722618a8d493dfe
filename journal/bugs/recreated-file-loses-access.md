# A file that was deleted and created again offline lost its local access rights

**Found.** By an independent tester (a model). A file with mode 0640 became 0644 after a colleague's offline delete and
re-creation, once those were published as two operations.

**Cause.** The receiver removed the file before the new one arrived, so the install had no model for its access rights.

**Fix.** A removed file stays in the private area for 30 s, or longer while its successor is being downloaded, and is the model for a new file at its path.

**Cost.** Up to 1,024 files and 256 MiB per folder are freed 30 s later. Beyond that, after a restart, or if the new file is
published later, it gets the access rights of any new file.

**Test.** `QueuedDeleteScenarioTest.recreatedFileKeepsTheLocalRestrictionsOfTheDeletedOne` and
`RenamedAccessScenarioTest.recreatedFileKeepsItsRightsDuringALongDownload`.
