# A repeated `revoke` left the device a current folder key

**Found by.** Code review by a model.

**Cause.** A revocation that was signed without a majority can miss a grant. Its repetition found the device revoked, signed nothing, and reported new keys.

**Fix.** It rotates each key that the device still holds.

**Test.** `GridEditorTest.repeatedRevocationRotatesAKeyThatTheFirstOneMissed`.
