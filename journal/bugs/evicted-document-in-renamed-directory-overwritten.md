# An evicted lockless document loses its protection in a rename

**Found by.** An independent tester (a model), with `evicted_document_in_renamed_directory_overwritten.py`.

**Symptom.** An editor has loaded `Draft/facade.psd`, which is then evicted. The directory is renamed, a colleague saves, and a pin installs that version.
The editor's save at the new path replaces it unread, with no conflict. It breaks BR3 and WC31.

**Cause.** `LoadedDocuments` copied a pin only when a local row moved, and an evicted file has none.

**Fix.** With files on demand, an install at a vacant path takes the latest pin of the same node.

**Cost.** From the code: one map entry per pinned document. It needs read events, so macOS and Windows are not covered, and were not examined.

**Open.** [A reused former path](evicted-document-with-reused-path-overwritten.md) still ends the pin, and the fix causes [a needless conflict](evicted-document-conflicts-with-loaded-version.md) after a restart.

**Tests.** `EvictedSaveScenarioTest#loadedDocumentFollows*`, and the script.
