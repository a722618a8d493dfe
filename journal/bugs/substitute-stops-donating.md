# A substitute stopped donating beside a full server

**Symptom.** While one server was full and another drained, a third stayed at 70% beside 19 to 33%, and the phase stayed `MOVING` (I12).
In the simulator it stayed at 88% beside 32% for the 10 minutes of the test.

**Cause.** A server grants no move while it is releasing one. It counted a moved holder set as being released if enough reachable servers
preceded it. A full server precedes it without taking a copy, so the confirmation never came.

**Fix.** A set that the server must hold, by the rule that skips full servers, is not being released.

**Why the first attempts failed.** A full server donates its shares, and is then no longer full. The test leaves it below its reserve even when it is empty.
An idle server also reads its capacity only every 10 minutes, which first looked like a second stall.

**Test.** `RebalanceTest#substituteForAFullServerKeepsDonating`.
