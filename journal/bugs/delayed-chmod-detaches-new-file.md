# A delayed `chmod 600` exempted a file that its user had not seen

**Found by.** An independent tester (a model), on real processes.

**Symptom.** Three paused devices edited `f.txt`, renamed it to `f.md`, and made it owner-only. `f.md` stayed readable.

**Cause.** The third device installed `f.md` while its `chmod` was settling. The capture assumed that the user had seen both files and restricted only one,
and published an ATTRIBUTE that ended the inheritance. The model captures each action at once, so its histories cannot show this.

**Fix.** A file whose change time is later than that of the restricted file still inherits.

That missed a restricted file that changed again after the install. So the installer also reads the source's mode, and makes the new file owner-only; such a file inherits whatever the times are.

**Limit.** A derived file that the user changes during that delay becomes owner-only too.

**Test.** `MissedRestrictionScenarioTest#restrictionOnAPausedDevice*`, `#restrictionOfAFileThatChangesAgain*`.
