# Open: a renamed directory whose old name is reused can lose its local mode

**Found by.** That regression case, on real processes.

**Symptom.** A colleague renames `Payroll` and creates a new one while a laptop is paused. In one run under load, the renamed
directory had mode 0755 on the laptop instead of its local 0750.

**Cause.** Not found. It depends on timing. The owner-only permission is part of a version, and is not affected.

**Fix.** None yet.

**Test.** `regressions/files/renamed_directories_keep_access.py`, in the group `race`.
