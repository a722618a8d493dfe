# An obsolete copy kept outdated bytes at a selected path

**Found by:** the simulator (seeds 39289 and 59309).

**Symptom:** With an `include` that matched nothing, a colleague's edit of a conflict copy never arrived, while the status was
idle.

**Cause:** The copy's owner was an unselected directory, which got no plan, so nothing removed the copy from the selected path.

**Fix:** Such an owner removes its selected copies whose version is replaced or whose path another file needs.

**Cost:** None.

**Test:** `ResolutionScenarioTest.obsoleteCopyOfAnUnselectedDirectoryReleasesItsPath`.
