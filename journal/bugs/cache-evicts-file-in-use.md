# The cache evicted a file that was read every second

**Found by.** An independent tester (a model), with `cache_evicts_file_in_use.py`.

**Symptom.** It was evicted before an idle file, and failed offline.

**Cause.** With `relatime` the access time changes once a day.

**Fix.** On Linux the read monitor watches every directory of such a folder, and each open or read is a use.

**Rejected.** Reports from the mount: they miss reads in the working copy.

**Cost.** A second watch per local directory, and an event per read. Not measured.

**Tests.** `PinScenarioTest#readInTheWorkingCopyIsAUse`; the script.
