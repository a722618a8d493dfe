# Uploading a version again revived it, although its servers were only out of reach

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A laptop from a cut-off site published its versions again in the main office. When the site returned, a file that had
been deleted there came back, and an edit conflicted with its own predecessor. A plain outage of a version's 10 holders did the
same to an offline laptop's changes.

**Cause.** The [fix for removed servers](save-on-removed-servers.md) uploads what no reachable server has, under a new dot. It
also did so beside written-off servers, which are still members.

**Fix.** While a barrier omits written-off servers, nothing is uploaded again. The versions arrive with their servers, or are
uploaded once the administrator has removed those.

**Attempts.** The first fix still uploaded a device's own versions, so that a laptop's work would reach the main office. The plain
outage showed the same fault for those. Marking the upload as a substitute was considered, but a delete that has not merged a
substitute leaves it alive.

**Cost.** After the destruction of a site, what was saved only there arrives once its servers are removed, and devices that know
of it write no checkpoint until then. `saveThatOnlyTheBranchHoldsIsUploadedAgain` had required the upload before the removal; it
now requires the warning before it and the upload after it.

**Test.** `RemovedServerScenarioTest.laptopRevivesNoVersionThatTheBranchHasReplacedSince` and
`ownSaveThatTheBranchHasReplacedSinceIsNoConflict`; `regressions/load/republished_version_conflicts_with_successor.py` and
`outage_revives_replaced_versions.py`.
