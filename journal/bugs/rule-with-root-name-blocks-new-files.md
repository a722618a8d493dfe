# A valid ignore rule with the root's name blocks all new files

**Found by.** An independent tester (a model), on real processes.

**Symptom.** In the folder `Tinghus`, the rule `/Archive/Tinghus/cache/` "looks like an absolute path", although that directory exists in the folder. No device with that root name publishes a new file. 0b4be7ca accepts the rule, so an upgrade starts the block.

**Cause.** Since 37725e07, `IgnoreSyntax.isBelowRoot` refuses each anchored rule with an inner component that equals the name of the root.

**Fix.** Such a rule is refused only below `/data`, `/export`, `/opt`, `/root`, `/tmp`, `/usr` or `/var`. `PathFilterTest` has both kinds.

**Cost.** Not measured.

**Test.** `rule_with_root_name_blocks_new_files.py`.
