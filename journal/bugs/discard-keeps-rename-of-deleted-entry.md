# `discard` left a renamed file that a colleague had deleted

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A device renamed a directory that a colleague deleted, and lost write access. `discard` listed its file, which stayed as withheld, and every `wait` failed.

**Cause.** Only the files of SAVEs were moved away. The file of a withdrawn KEEP had no version left.

**Fix.** The file of any operation whose node has no published version moves to `.flette/discarded`.

**Cost.** None known.

**Tests.** `DiscardedRenameScenarioTest`; `discard_keeps_rename_of_deleted_directory.py`.
