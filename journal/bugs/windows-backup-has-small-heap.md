# The backup commands had a quarter of their heap on Windows

**Found by.** An independent tester (a model), by reading.

**Symptom.** Under Wine, `flette.cmd backup` started with a heap of 1 GiB instead of 4. At 50 bytes per chunk, a backup within the stated limit of 50 million chunks would exhaust it. That was not run.

**Cause.** Only `launch.sh` selected `backup.options`.

**Fix.** `flette.cmd` selects it too.

**Cost.** None.

**Test.** `WindowsDeviceTest#backupCommandHasTheHeapOfItsOptionsFile`.
