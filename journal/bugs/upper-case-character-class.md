# A rule with `[[:upper:]]` matched nothing

An independent tester (a model) found that `Salary-[[:upper:]]*.xlsx` did not keep `Salary-Q1.xlsx` from being published.
Paths are matched in lower case, so the class could never match. It now means any cased letter, as `[A-Z]` already did.

Tests: `PathFilterTest.characterClassIgnoresLetterCase`, and the script `ignore_rule_with_upper_class`.
