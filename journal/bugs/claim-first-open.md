# A claimed file was writable at its first open

**Found by.** An independent tester (a model), with `mount_claimed_file_writable.py`.

**Symptom.** It had mode 0644 in the mount and after `flette open`, for 200 ms.

**Cause.** The listing ignored claims, and a fetch did not wait for the protection.

**Fix.** Both do now.

**Cost.** Not measured.

**Tests.** `ClaimedDocumentScenarioTest#absentFile*`; the script.
