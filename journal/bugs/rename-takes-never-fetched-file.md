# A rename seemed to take a colleague's never-fetched file along

**Found by.** An independent tester (a model), with `rename_takes_never_fetched_file.py`.

**Symptom.** Offline, a new file under the name of a never-fetched one was renamed, and the colleague's file got the new name too.

**Cause.** No bug of the product. The script's files were small enough to be stored in the log, so the colleague's was installed offline as a conflict copy. A rename
takes a shown conflict along, as the manual says.

**Fix.** The script now uses files of 300 kB, and passes. A reviewer (a model) confirmed both results.

**Rejected.** Repeating a short text to make the files large: the script still failed, probably because they compress to a few bytes.

**Cost.** None.

**Tests.** The script.
