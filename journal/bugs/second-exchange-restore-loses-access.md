# The restore of a second exchange lifts a file's local restrictions

**Found by.** An independent tester (a model), without a script. `second_exchange_restore_loses_access.py --files` reproduces it.

**Symptom.** Two files exchange names, and `restore --remove-new` reverts that. One then gets mode 0640 on a device. After another exchange and restore, it has 0644 there.
Directories keep their modes, but [not their pins](remove-new-loses-pin-of-renamed-directory.md).

**Cause.** A device copies local rights only from the sources that a version adds to its link. The first restore has already made each file the other's source.

**Fix.** An earlier source also counts if its local file has the content and time that are being installed, or those that are being replaced (`SwapSteps.isExchangedWith`).

**Not covered.** By reading: a repeated rotation of three or more files, in which the source is replaced first. No test shows it.

**Cost.** An index lookup for each source of a replaced file. Not measured.

**Test.** The script with `--files`, on real permissions.
