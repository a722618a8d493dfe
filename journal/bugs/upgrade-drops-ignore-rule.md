# A line that became invalid stopped covering its files

An independent tester (a model) upgraded from 0.1.0 with the rule `Option #B/`, which is now refused as a possible comment. The line was
dropped, and the first start published a private edit of a synced file below it. Only new files wait while a line is invalid.

A refused line is still reported, but now also applies in its literal gitignore meaning, unless it is a negation. A name with too many
wildcards gets a wider pattern that is cheap to match. Holding back every edit was rejected: one typing error would stop the office's saves.

Tests: `PathFilterTest.refusedRuleStillCoversItsLiteralMatches`, and the script `upgrade_drops_ignore_rule`.
