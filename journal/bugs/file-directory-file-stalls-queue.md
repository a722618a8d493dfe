# A file that became a directory and a file again stalls its queue

**Found by** the simulator: devices had not converged 60 s after the faults ended.

**Symptom.** Offline, a user replaces the file `p` by a directory, saves in it, and replaces it by a file again. After the reconnection
each of those saves takes 30 s, and the new `p` waits for all of them.

**Cause.** A save waits for the directory above it if that replaces a file, and a file that replaces a directory waits for the changes
below it. Only the timeout of the first wait broke that cycle.

**Fix.** A save does not wait for an ancestor that waits for its children. No cost.

**Test.** `EntryTypeScenarioTest`.
