# A server with a slow disk was reported as not reached by its approval

**Found by.** `bin/test` on 2 cores of a loaded machine, on 5f4f715c: six test classes could not create their grid.

**Symptom.** `admin approve` said "published to 9 of 10 servers", and "connection closed by the peer". The server had the approval, and started.

**Cause.** An approved server closes its first listener after 0.5 s. That time began before it had saved the approval, and the reply follows the save.

**Fix.** It begins after the save. A command that opens another connection just then can still miss the server, and says so.

**Wrong guess.** The 2 cores. The tests passed on them when the disk was less busy.

**Cost.** A new node starts one save of its membership later.

**Test.** `slow_disk_hides_approved_server.py`.
