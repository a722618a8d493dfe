# A directory that replaced another lost its local rights if its old path was removed first

**Found by.** A scenario test, when other changes had shifted its timing.

**Symptom.** After `rm -r Public; mv Payroll Public`, `Public` had default rights on a device that had restricted `Payroll`.

**Cause.** The new directory copied the rights from its source's path, and nothing ordered that before the source's removal.

**Fix.** A restricted directory leaves a template under its node ID, which serves as the source afterwards.

**Cost.** One more empty directory in `.flette/access-v1` for each removed restricted directory.

**Tests.** `RenamedAccessScenarioTest.replacingDirectoryKeepsItsRightsInAnyOrderOfInstalls`.
