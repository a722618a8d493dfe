# An updated rule published the files that a move had left behind

**Found by.** An independent tester (a model), on real processes.

**Symptom.** `Office/Private/` was ignored. A colleague moved `Office` over another directory or into a new one, or deleted it, and then updated the rule. The private files were published.

**Cause.** Files were withheld only below a directory whose node was seen to move and was still live. These renames are captured entry by entry, and a deleted node has no path.

**Fix.** Two tests that need no record of the rename. A file is withheld if a published directory above it is no longer live, or if the edit begins to cover the end of its path below another directory. The second also holds if the edit arrives before the rename.

**Failed attempts and wrong guesses.** At first every directory with a row and no live version counted as deleted. A rule that stops a new directory leaves such a row too, so its removal withheld the files (seed 2731056, `removedRulePublishesADirectoryThatItHadStopped`).

**Cost.** Each edit that may end a rule causes a scan before its files are published; not measured. Replacing `A/cache/` by `B/cache/` in one edit withholds `A/cache` although nothing moved.

**Tests.** `WithheldEntryScenarioTest.ruleThatFollowsAMoveWithholdsTheFilesLeftBehind` and `narrowedRulePublishes`; `rule_update_publishes_left_behind_files.py`.
