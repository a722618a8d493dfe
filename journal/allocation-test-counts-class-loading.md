# An allocation test failed now and then

**Found by.** The test suite, on a loaded machine.

**Symptom.** `LargeDotSetTest.mergeDoesNotCopyTheVector` measured 100,810 bytes per merge, against a limit of 100,000.

**Cause.** The measured interval included assertions, whose first use loads classes. How much that allocates depends on the
earlier tests in the JVM. Alone, the test measured 65,891 bytes with them and 48,777 without.

**Fix.** The assertions follow the measurement. The limit and the workload are unchanged.

**Cost.** None.

**Test.** That test.
