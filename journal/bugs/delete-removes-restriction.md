# A delete removed the record of a `chmod 600`

**Found by.** An independent tester (a model), on real processes.

**Symptom.** One device ran `chmod 600 f.txt; mv f.txt f.md`. A concurrent edit of `f.txt`, or a concurrent `f.rst`, was readable on every device.
So was a directory that a concurrent new file implied after `chmod 700 D; rm -r D`.

**Cause.** A new extension is a new node and a REMOVE of the old one. That REMOVE replaced the ATTRIBUTE, so no live record had the restriction.
If one scan found both commands, the old node got no ATTRIBUTE at all. The oracle of the random histories does not check the modes of deleted nodes.

**Fix.** The REMOVE of an owner-only node leaves its `chmod` ATTRIBUTEs live, until they are collected after the retention. If a renamed file
becomes a new owner-only node, the same action first restricts the old node.

**Second cause.** A SAVE or KEEP replaced the ATTRIBUTE, so `chmod 600 a; edit a; rm a` left no restriction. An ATTRIBUTE with each delete of an owner-only file
was rejected, because under `umask 077` every deleted file would stay in checkpoints for the retention. Now only a `chmod`, or an operation that lifts the restriction,
replaces it, and a save that restricts a file adds one. A node of an old log format gets one at its delete, since it may have been restricted before the upgrade.

**Test.** The rows of `tree-outcomes.txt` that start with `chmod D/a; rm D/a`, and `MissedRestrictionScenarioTest#restrictionBeforeANewExtension*` and `#deletedDirectoryThat*`.
