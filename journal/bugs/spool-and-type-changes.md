# Spooling in more states caused three new bugs

**Found.** By the simulator, in about 10 of 1,000 seeds, after every waiting save was spooled.

**Cause.** A file that had replaced a directory waited forever for the deletes of children, if the directory had returned. A file
that a rebuild spooled was published although it then matched a version, above all after a step of the clock. A save at the old
name of a renamed directory moved with that directory.

**Fix.** A directory that replaces a spooled file ends that file with a delete. A spooled save that equals the matched version is
dropped, and a time in the future does not count as a save. A directory's rename leaves the saves at its own path.

**Test.** Seeds 60, 270, 328 and 410 of the simulator at that time;
`QueuedDeleteScenarioTest.spooledFileAtTheOldNameOfADirectoryStaysThere`, `savesInADirectoryThatReplacesASpooledFileAreKept`.
