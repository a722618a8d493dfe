# After a lost index, an edit replaced a version that was only a conflict copy

**Found by** the simulator: P3, seeds 59110 and 60291 on f8beba9a.

**How it showed.** A concurrent version took a file's name, and the former one became a conflict copy. The index was lost before
`.flette/shown-v1` had the new record, or a power loss dropped it. The user then saved the main file, and the copy vanished from every device.

**Cause.** The rebuild took the recorded version as the edit's base. A stale record is harmless if its version is dead, because
the edit then gets no base. The version of a conflict copy is live.

**Fix.** `FileMatcher` notes the versions of the conflict copies that it matches, and gives none of them to an edit as its base.
The edit then conflicts with both versions. The copy's change time was rejected as evidence: the rebuild creates copies too, and Windows has none.

**Test.** `StaleRecoveryScenarioTest#editKeeps*`; `#editReplacesItsBase*` for a copy that the rebuild creates.

**Cost.** One dot in memory for each matched copy. A restart between the match of the copy and the end of the rebuild loses the evidence.
