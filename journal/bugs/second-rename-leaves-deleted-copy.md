# A second rename leaves a concurrently deleted conflict copy behind

**Found by** the simulator.

**Symptom.** A user renames a directory that has a conflict, while a colleague deletes it. The device reads the delete but cannot write
yet, and the user renames the directory again. The copy's version then stays deleted, or returns under the intermediate name.

**Cause.** The second rename moved the files that had a live version or a main file. A deleted copy has neither, so its unpublished
move kept the first target.

**Fix.** A rename also moves the deleted files that have an unpublished move to its source. No cost.

**Test.** `RepeatedRenameScenarioTest`.
