# Files removed after `folder leave` were deleted everywhere

Found by an independent tester (a model). A restore of the device's home published a delete of each.

**Cause.** The root marker stayed, so the restored index still described the root.

**Fix.** `folder leave` removes the marker, unless the root is unavailable then.

**Test.** `restore_state_after_leave.py`.
