# `discard` published the files of a discarded rule

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A read-only device added the rule `Notes/`, and a colleague added another. After `flette discard` and a grant of write access, the notes were published.

**Cause.** The colleague's later modification time counted as an edit of the discarded version, which its author had never seen.

**Fix.** When `.fletteignore` leaves the disk, the rules that end before the next version is installed are lost, whatever the times.

**Cost.** Deleting the main file of a conflict of `.fletteignore` withholds the files of its rules; `resolve` still publishes them.

**Tests.** `WithheldEntryScenarioTest.ruleThatWasNeverPublishedWithholdsItsFiles`; `discard_publishes_ignored_files.py`.
