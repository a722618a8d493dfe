# An offline create-folder hid the live folder of that name

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A second home repeated `create-folder` offline. The empty folder took the name: joining devices synced nothing, and
the writer stopped at its next start.

**Cause.** Each home drew its own folder ID, and the outdated statement sorted first.

**Fix.** The rebase drops the creation and the grants that depend on it, and `publish` reports them. See [the
purge](offline-purge-after-cancel.md).

**Cost.** None measured.

**Test.** `ConcurrentAdministrationTest`, `regressions/load/offline_duplicate_folder.py`.
