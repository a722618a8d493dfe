# A failed install downloaded its version again

50 MB for a directory that belonged to another user caused 750 MB of downloads in 90 s.

**Cause.** Three paths dropped the content:

- A refused swap and a missing staged file had one outcome, so both discarded the staged file.
- Beyond 1,024 failed installs, a path loses its task until the next sweep, and the task owned the file.
- A disk that refused the write of a staged file did so only after the download.

**Fix.** Only a missing or replaced staged file is fetched again. `PostponedDownloads` keeps the files of up to 100,000 paths without a task.
After a failed write, the stager writes zeros of the same size before it downloads a small file. A restart still downloads each blocked version once more.
The same 90 s now take 50 MB.

Asking the system whether the directory is writable would need no memory, but misses sticky directories, immutable files and names that collide.

**Tests.** `RetryCostScenarioTest.versionThatCannotBeInstalled*` and `keptDownload*`; `blocked_install_repeats_download.py`.
