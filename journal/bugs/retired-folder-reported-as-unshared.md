# A retired folder was reported as not shared, or as unreachable

**Cause.** The membership listed only readable folders, so a device could not tell a retirement from an ended grant. A history query went to the servers anyway,
and took their refusals for silence.

**Fix.** The membership also names the retired folders that the device has a key of. The status, `history`, `restore` and `folder join` give that cause,
and no query is sent without access.

**Test.** `StatusAccuracyScenarioTest.retiredFolderIsNamedAsTheCause`.
