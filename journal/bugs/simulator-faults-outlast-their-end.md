# Two faults of the simulator outlasted their end

**Found by.** Seeds 2741226, 2749405, 2749729 and 2747468 of 22288dac, and 3105839, 3106774 and 3110148 of 0b4be7ca.

**Symptom.** The oracle's reader could not read a displaced file. In 2747468, a wait never completed on a device without access.

**Cause.** Both were in the simulator. The end of the fault "unreadable entry" visited only the present tree, and a power loss then brought back a deleted, unreadable file.
A grant that was signed while no server ran was delivered only during a convergence check, and the devices had already converged.

**Fix.** The end of the fault covers every inode that it has changed, and the grant is delivered before the final waits. No check is changed.

**Wrong guess.** That the product's handling of a bad sector in a displaced file was at fault.

**Test.** `SimulatedDiskTest.deletedFileThatAPowerLossRestoresIsReadableAgain`. Four of the seeds were replayed with the fix on 0b4be7ca, among them 2747468, and pass.
