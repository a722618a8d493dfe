# An allocation test failed now and then

**Found by.** The test suite, on a loaded machine.

**Symptom.** `LargeDotSetTest.mergeDoesNotCopyTheVector` measured a mean of 100,810 bytes per merge, against a limit of 100,000.

**Cause.** The mean was below its limit only once the JIT compiler's escape analysis had run, which a loaded machine delays.

**Fix.** Each merge is bounded instead, at a fifth of one copy of the vector. The mean had allowed three copies.

**Attempts.** The first guess was class loading by the assertions in the measured interval. That was 17,000 of 66,000 bytes, but
the test failed again without them.

**Cost.** Small allocations may grow to four times the former mean unnoticed.

**Test.** That test.
