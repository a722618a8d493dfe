# After a rename, a slow save moved a claim to the backup

**Found by.** An independent tester (a model), with `claim_moves_to_backup_after_directory_rename.py`.

**Symptom.** `main.bpn` was claimed, and the new `main.pln` writable.

**Cause.** The document was looked for only at the path of the claim, which no rename changes.

**Fix.** It is also looked for beside the backup, and in the directory that was created at that path.

**Rejected.** Renewing the claim with the new path could undo a concurrent forced release.

**Cost.** Earlier releases still protect the backup.

**Tests.** `ClaimedDocumentScenarioTest#claimReturns*`; the script.
