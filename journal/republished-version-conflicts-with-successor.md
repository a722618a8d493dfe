# A laptop from a cut-off site revived versions that the site had replaced

**Found by.** An independent tester (a model), on real processes.

**Symptom.** The laptop had only received the versions. It published them again in the main office. When the site returned, a file
that had been deleted there came back, and an edit conflicted with its own predecessor.

**Cause.** The [fix for removed servers](save-on-removed-servers.md) uploads what no reachable server has, under a new dot. It
also did so beside written-off servers, which are still members.

**Fix.** While a barrier omits written-off servers, a device uploads only its own versions again. The others arrive with the site,
or are uploaded once its servers are removed. **Open:** a colleague's edit at the site, of the laptop's own version, still becomes
a conflict. A destroyed site and a working one leave the laptop the same evidence, and only the upload gives its work to the main
office.

**Cost.** After the destruction of a site, what others saved there arrives only once its servers are removed.

**Test.** `RemovedServerScenarioTest.laptopRevivesNoVersionThatTheBranchHasReplacedSince`,
`regressions/load/republished_version_conflicts_with_successor.py`. The open part:
`ownSaveThatTheBranchHasReplacedSinceIsNoConflict`.
