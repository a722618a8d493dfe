# A file that was deleted and created again offline lost its local access rights

**Found.** By an independent tester (a model). A file with mode 0640 became 0644 after a colleague's offline delete and
re-creation, once those were published as two operations.

**Cause.** The receiver removed the file before the new one arrived, so the install had no model for its access rights.

**Fix.** A removed file stays in the private area for 30 s, or longer while its successor is being downloaded, and is the model for a new file at its path.

**Cost.** Up to 1,024 files and 256 MiB per folder are freed 30 s later.

**Second fix.** Beyond those limits, after a restart or after 30 s, the new file still got wider rights. A removed entry that denies any access which a new one
would grant now leaves an empty template in `.flette/access-v1`, without a timeout (`FormerAccess`). An index row would have needed an encoding of each
system's lists, and would be lost with the index. An unrelated file at that path is restricted too, which is the safe error.

Each such path keeps one inode for good, and each removal costs four more lookups. No template is made on a disk without a free inode, since only removals can free it.
On macOS only the mode and the group count as a restriction. The macOS and Windows checks were not run on those systems.
`RenamedAccessScenarioTest#fileThatIsCreatedAgain*` and `recreated_tree_keeps_access.py` show it.

**Test.** `QueuedDeleteScenarioTest.recreatedFileKeepsTheLocalRestrictionsOfTheDeletedOne` and
`RenamedAccessScenarioTest.recreatedFileKeepsItsRightsDuringALongDownload`.
