# restore --output published its temporary files

**Found by.** An independent tester (a model), on real processes.

**Symptom.** With the output inside a folder, partial `flette-*.part` files reached every device.

**Cause.** The default rules ignore `NAME.EXT.part`, and the name had no inner extension.

**Fix.** The name ends in `.restore.part`. A stop of the daemon leaves that file on its own disk.

**Cost.** None measured.

**Test.** `RestoreIdentityScenarioTest#publishesNoTemporaryFileOfAnOutput`,
`regressions/files/output_temporary_file_published.py`.
