# A postponed rename held all installs after a start

**Found by.** A review of the code (a model), and then a scenario.

**Symptom.** A device with a full queue started after a directory's rename. It could read, but not write, and installed nothing until it could write again.

**Cause.** Installs wait for the first scan, which includes the capture of the renames that it finds. A full queue postpones that capture.

**Fix.** Once no scan is pending, a postponed rename holds back only the installs of its own nodes, as it does on a running device.

**Not changed.** It still holds every `DetectionBarrier`, since a deleted file may be below its new name. So the install of a directory's delete waits, and is reported.

**Cost.** None, by the code.

**Test.** `LongQueueScenarioTest#renameThatAFullQueuePostpones*`.
