# A rename over identical bytes lost the last copy to a delete

**Found.** By an independent tester (a model). `mv Inbox/contract.pdf Contracts/` over an equal file, and a colleague's concurrent
delete of the replaced one, left no file.

**Cause.** The rename was a delete of the source and only a new modification time of the target.

**Fix.** A target whose file is the unchanged file of another path is published as a new version, whatever its bytes.

**Cost.** A concurrent edit of the replaced file now conflicts with it. Without inode numbers, files with equal size and time
cannot be told apart.

**Test.** `QueuedDeleteScenarioTest.fileThatIsRenamedOverAnIdenticalOneSurvivesItsDelete`; the regression case
`rename_over_identical_file`.
