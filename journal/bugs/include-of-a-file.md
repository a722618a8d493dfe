# An include of a file selected its whole directory

**Cause.** An included directory also selects the files directly in its ancestors. The selection knew only paths, so it applied that rule to a file too.

**Fix.** The filter learns from the index which includes name a file. Those select nothing else, also after the file is renamed with its directory, or
deleted. An include that matches nothing at the start is still taken for a directory, and reported as a problem. So is every include in `join --dry-run`.

Dropping the rule for ancestors would have removed files from existing working copies. A refusal would miss a join and an edited `device.conf`, which have no index to ask.

**Test.** `StatusAccuracyScenarioTest.includeOfAFileSelectsNoSibling`.
