# The share count took a draining server for a substitute

Found by an independent tester (a model).

**How it showed.** With 11 servers, one draining and one missing, `grid status` said 10 of 10 and `grid verify` found 9.

**Cause.** `GridStatus` counted every reachable server that is not full as a possible substitute.

**Fix.** It counts only active ones. No cost.

**Test.** `DrainTest.drainingServerIsNoSubstituteInTheShareCount`.
