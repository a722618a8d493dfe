# A restored conflict copy had the name of another restored file

**Cause.** An edited conflict copy is an ordinary file with the copy's name. If its version is still in the conflict, a restore planned both at that name, and skipped one.

**Fix.** `RestorePlanner` gives the copy its first alternative name that no restored entry has, as the installer does.

**Test.** `regressions/files/output_collides_with_edited_copy.py`.
