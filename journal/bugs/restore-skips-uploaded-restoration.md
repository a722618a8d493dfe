# A restore skipped a file that an earlier restore had brought back

**Found by.** A model, by reading [the fix for templates](restore-overwrites-file-from-same-template.md), and reproduced in a scenario.

**Symptom.** A deleted file was restored, and the device lost its connection before the commit. Restoring another version then reported
"another file has this name now".

**Cause.** Only shared chunks identify a restored file, and a failed commit uploads the content again.

**Fix.** A file also counts while it has the bytes and the modification time of one of the deleted file's versions.

**Still open.** Once such a file is edited, it cannot be told from another that began as a `cp -p` of the same template. The restore skips and reports it.

**Cost.** An unedited `cp -p` of that template, at the deleted file's name, is replaced. The history has its bytes.

**Test.** `RestoreIdentityScenarioTest#replacesARestoredFileThatWasUploadedAgain*`, one of them an expected failure.
