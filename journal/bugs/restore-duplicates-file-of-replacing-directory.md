# A restore duplicates a file whose directory replaced another and was then renamed

**Found by.** An independent tester (a model), as a lead. A scenario reproduces it.

**Symptom.** `Cur` and `Next` both have `plan`. After `rm -r Cur; mv Next Cur` within 1 s, and then `mv Cur Done`, a restore without `--remove-new` gives the former `Next/plan` both that path and `Done/plan`.
Nothing is lost. With a pause after the delete, the file is only in `Done`.

**Cause.** By reading: a file that moved over another counts as deleted at its source (`FileLifetimes.hasReplacedFile`), so that the replaced one can take its path. That still holds after it has left that path.

**Fix.** Open, not attempted. The file keeps its node when a restore writes the replaced content over it. So after such a restore and a rename, following the node would overwrite the restored file.

**Cost.** None, since the code is unchanged.

**Test.** `RestoreIdentityScenarioTest#restoreAfterAQuickReplacement*` is expected to fail.
