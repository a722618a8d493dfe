# A kept version vanished for a moment

**Found by.** The promise checker, in the long plan: P4, for 0.85 s on one of 20 devices.

**Symptom.** In a conflict of three or more versions, one author deleted a copy. On other devices, that author's own version
disappeared, and then returned under another copy name.

**Cause.** The delete publishes the kept content again, under a new dot. `Planner` kept a file only while its dots were live, so
it removed the old copy without waiting for the new one. `keepNewestCopy` protects only one such copy.

**Fix.** A file also stays while it alone has the content of a live version.

**Cost.** Both copies exist for a moment.

**Test.** `InstallOrderScenarioTest#keptVersionStaysVisible*`.
