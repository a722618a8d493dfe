# A history query could stop early without saying so

**Found by.** A model, by reading. No real history that needs so many passes is known.

**Symptom.** A history query could omit the records of moved files, and still report a complete view.

**Cause.** Each pass of `RetainedHistory` can find moved files whose records the next one must read. After 12 it returned its result as complete.

**Fix.** The limit is 32, and the last pass reports a partial view. A restore to a time, an undo and a milestone then refuse.

**Cost.** Such a query reads the log up to 20 more times. Derived from the code.

**Test.** `RetainedHistoryTest`.
