# A directory's rename waited for an upload in it

Found by an independent tester (a model). The directory synced in neither direction until a large upload on a slow link had ended.

**Cause.** `RenameDetector` keeps both subtrees suspended until no step runs in them.

**Fix.** It interrupts the upload, which continues under the new path. Cancelling was not enough, because the running blocks take
minutes on a slow link. The step now fails at once while they finish, and the next attempt reuses them.

**Test.** `BoundedDelayScenarioTest.renameOfADirectoryDoesNotWaitForAnUploadInIt` and `rename_during_slow_upload.py`.
