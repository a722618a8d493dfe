# New modification times of equal versions stopped the daemon

An independent tester (a model) had 9 devices create the same 1,500 files, and then touched them. The daemon exited at every start:
a touch has one record per equal version, and 512 changes exceeded the 4,096 records of a segment.

Changes whose records do not fit are now sealed in halves, with the deletes last.

Tests: `EqualVersionsScenarioTest`, and the script `touch_of_equal_versions`.
