# A restore published a version of a path that it listed as skipped

**Found by** an independent tester (a model): `restore_writes_skipped_path.py`.

**Symptom.** A deleted file had a conflict, and another file has its name. The dialog lists the path as skipped. The confirmed restore still writes one of its versions as
`plan.conflict-*.dwg` on every device, and neither lists nor counts that. Likewise `--remove-new --dry-run` lists a path with a later conflict only as skipped, and the run replaces its main version.

**Promise.** `docs/history.md`: a confirmed preview changes only what it listed. HI6.

**Cause.** `RestoreRun.restorePath` starts all steps of a path at once. One failure reports the path as skipped, but the others run, and the dry run adds them to its `RestorePreview`.

**In 045537e3.** Not run; it has no `preview`.

**Fix.** The conflict copies of a path are written only after its own name. A path that changes and is reported nonetheless is also listed and counted as restored.

**Cost.** The versions of a conflict are downloaded in two steps. Derived from the code.

**Test.** `RestorePlanScenarioTest#skippedPathGetsNoConflictCopy` and `#dryRunListsAPath*`, and the script.
