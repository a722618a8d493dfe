# A renamed file was unreadable from 3 of its listed servers

**Found by.** A review of the limits of renames, and an independent tester (a model) on real processes.

**Symptom.** A file is renamed while 3 of its holders are down, so 3 others take the move. `history` listed those, and a new device that
reached only them had no file.

**Cause.** A move references no content. It prefers the content's holders, but needs any 10.

**Fix.** For a file's move, `history` lists the servers that hold both. Any 3 of them serve the file under its new name.

**Open.** A device that reaches only holders of the content, and fewer than 3 of the move, shows the old name until the next checkpoint. No
version is at risk. Copying the content to the move's holders would not be enough: the reader also needs the content's record, and
publishing that again would conflict with concurrent edits. Waiting for the content's holders would stop renames while any server is down.
No other fix exists: 3 servers that were down have the same disks whether or not the file was renamed, and the reader has no other source.

**Test.** `ThreeServersScenarioTest.servesAFileThatIsRenamedDuringAnOutage` and `rename_with_three_servers.py`. The expected failure is
`holdersOfTheContentThatMissedARenameShowTheNewName`.
