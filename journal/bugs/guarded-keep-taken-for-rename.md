# Two clones dropped a directory's rename that both had queued

**Found by.** Seed 23327 on ed2d2aac.

**Cause.** A rename has a guarded KEEP of the directory, and later the KEEP that renames it. Each clone sealed its own guarded one. `ForgottenOperations`
then took the other's guarded record for the remaining operation, and removed that as published.

**Fix.** A guarded KEEP never stands for the rename of a directory.

**Test.** `IdentityScenarioTest#clonesThatPublishTheSameRenameTogetherKeepIt`.
