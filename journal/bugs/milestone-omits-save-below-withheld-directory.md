# A milestone silently lacks a colleague's save that no rule ignores

**Found by.** An independent tester (a model), on real processes.

**Symptom.** The creating device withheld a directory after .fletteignore was deleted. A colleague's acknowledged file in that directory was missing
from the milestone, with exit code 0. 045537e3 includes it.

**Cause.** `MilestoneCapture` omits what `PathFilter.classifyPath` calls ignored, which includes the paths that only this device withholds. The check
for unsaved paths does not report them.

**Fix.** Fixed: [milestone-keeps-ignored-file](milestone-keeps-ignored-file.md) has the change, its cost and its test.

**Tests.** `regressions/files/milestone_omits_save_below_withheld_directory.py`.
