# A lost index undid or repeated a resolution

An independent tester (a model) found that the `mv` of a conflict copy over its main file was undone. The simulator then found two
more: a colleague's later version was published again (seed 199), and a file was flagged against its successor (seed 22247).

**Cause.** The rebuild knew only resolutions that keep the main file, and applied them to whatever that was by then. The records of a
published resolution were never withdrawn, because its merge changed the entry before its row did. Any file with that content then looked renamed.

**Fix.** A main file with the content of a removed copy replaces the version that it showed before, which stays hidden until then. A resolution
applies only to a recorded version. `IndirectRemovals` remembers the records of each entry.

**Failed attempt.** Without the hiding, the planner put the rejected version back before the resolution was recovered.

**Test.** `UnrecordedChangeScenarioTest.copyThatWasMovedOverItsMainFileSurvivesALostIndex`, `lost_index_drops_copy_moved_over_main.py`, and in
`LostChangesScenarioTest`, `resolutionPublishesNoLaterVersionOfTheMainFile` and `publishedResolutionLeavesNoRecordOfARemoval`.
