# An undo knew only the links in the undone records

**Symptom.** A device moved a file out of an owner-only directory, which a colleague then deleted. The undo created it again, readable. The file also went to a readable
directory that had taken the name. An undo that was repeated after a crash lifted the `chmod 600` of a renamed file.

**Cause.** A rename's record has its source only as a path, and the index forgets the modes of a deleted node.

| Option | Result |
|---|---|
| Record the former parent | Rejected on paper. It changes the format, and misses a later `chmod`. |
| Make every directory that the undo creates owner-only | Rejected on paper. It locks colleagues out after an ordinary undo. |
| Read the links of all devices | Chosen. It costs one pass over the retained log, which was not measured. |

**Fix.** `UndoLinkReader` finds each moved node's former parent, each directory's last name, and each node's last restriction.

**Wrong guess.** The first version restricted only missing directories, and failed three rows of the new table. After `rm -r B; mkdir B` within a second, the old node
can stay, with the new mode. So the undone device's `chmod` lifts no restriction of a restored entry or its ancestors. A colleague's does.

**Limits,** from reading the code. A deleted node lacks a restriction that it only inherited from a source's concurrent `chmod`, unless a record repeats it.
A rename's source stays a path if no record has the node's former link under the same ID, as can happen in log format 2.

**Tests.** `DeviceUndoScenarioTest`: `#directoryThatAColleagueDeleted*`, `#fileReturnsToItsRestrictedDirectory`, `#interruptedUndo*`, `#restrictionThatAColleagueLifted*`.
