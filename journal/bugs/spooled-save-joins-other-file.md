# A spooled save of a removed file became an edit of another file

**Found.** By an independent tester (a model). Offline, a draft was created and deleted, and another file renamed to its name. The
draft became a version of that file, whose old bytes then conflicted with a colleague's edit.

**Cause.** The spool was keyed by path, and took its base from the row that the path had at publication.

**Fix.** When the delete settles, the saves get a base of their own and are followed by their delete. The move waits for them. A
rename over a spooled file that still exists is no move, as it is online.

**Test.** `QueuedDeleteScenarioTest.fileThatMovesToAFreedNameKeepsItsIdentity`, `fileThatReplacesASpooledOneIsNoMove`; the
regression case `spooled_save_joins_other_file`.
