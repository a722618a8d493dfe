# A restore omitted a file that had moved in before the truncation

**Found by.** An independent tester (a model), on real processes.

**Symptom.** The file had since left the directory. The restore succeeded without it.

**Cause.** The query learned of moved files only from their targets. The move in was in the base, under the home path, which was
not read.

**Fix.** The source of a move also adds its file to the scope.

**Cost.** None measured.

**Test.** `RestoreIdentityScenarioTest#restoresAFileThatMovedInBeforeTheTruncationAndHasLeft`.
