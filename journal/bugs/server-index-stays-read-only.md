# A server stops repairing after one failed commit of its index

**Found by** the simulator: a wiped server had not rebuilt its shares after 5 minutes.

**Symptom.** One commit of a server's index fails, by an I/O error or a disk that is full for a moment. Until a device next writes to
that server, it repairs and collects nothing, and reports no problem. Its versions stay on 9 servers.

**Cause.** The index is read-only after a failed commit, and only the next write of a volume reopened it.

**Fix.** A read-only index counts as a disk problem. The poll that retries failed writes reopens it every 5 s, once the disk has space,
and resumes the repair. No cost.

**Wrong guesses.** The first tests failed a commit while the server still copied commits or shares, and the next of those hid the bug.

**Test.** `ServerIndexFailureScenarioTest`.
