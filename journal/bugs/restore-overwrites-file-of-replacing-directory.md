# A restore overwrites a moved file whose former name it skips

**Found by.** An independent tester (a model), with `restore_overwrites_file_of_replacing_directory.py`. 77487081 keeps the file.

**Symptom.** After `rm -r Current; mv Next Current` and a new `Next/plan.dwg`, `restore --at` overwrites `Current/plan.dwg` and skips `Next/plan.dwg`.
The moved version existed at the restored time and at the request, and is then in no working copy.

**Cause.** By reading: since 5e33b6a2 the moved file is the successor of the replaced one. Without `--remove-new` no `MovedFileGuard` makes its replacement wait for its former name.

**Fix.** `ReplacedFiles` writes such a path last, and only if the moved file has its former name again (`RestoreIdentityScenarioTest#keepsAReplacingFile*`).

**Cost.** A restore of only the replaced directory skips such a file, as 77487081 did. Derived from the code.

**Tests.** The script, and that scenario.
