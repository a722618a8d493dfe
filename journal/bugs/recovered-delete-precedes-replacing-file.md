# After a lost index, a renamed file's delete preceded its new name

**Found by** the simulator: the rename check, seed 8163 on 153d05ab.

**How it showed.** A directory was deleted, a file was renamed to its name, and the index was lost within 1 s. Other devices had the
file under neither name until the new one was published.

**Cause.** A recovered delete waits while its new name is uncommitted. A removed row did not count as such, and the new name had the
removed row of the directory.

**Fix.** That row counts while its path has a change and is not absent.

**Test.** `StaleRecoveryScenarioTest#recoveredDeleteFollows*`.

**Cost.** None.
