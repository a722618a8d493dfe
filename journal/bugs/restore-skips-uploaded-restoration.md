# A restore skipped a file that an earlier restore had brought back

**Found by.** A model, by reading [the fix for templates](restore-overwrites-file-from-same-template.md), and reproduced in a scenario.

**Symptom.** A deleted file was restored, and the device lost its connection before the commit. Restoring another version then reported
"another file has this name now".

**Cause.** Only shared chunks identify a restored file, and a failed commit uploads the content again.

**Fix.** A file also counts while it has the bytes and the modification time of one of the deleted file's versions.

**Second fix.** Once such a file was edited, its content could not tell it from a `cp -p` of the same template. The restore knows which version it writes, so its
record now names that in `predecessors`. The new queue keeps the chunks after a failed commit, so the test that needs this restores an empty version.

**Cost.** An unedited `cp -p` of that template, at the deleted file's name, is replaced. The history has its bytes.

**Test.** `RestoreIdentityScenarioTest#replacesARestoredFileThatWasUploadedAgain*`.
