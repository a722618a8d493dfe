# A confirmed restore changed files that its dialog never listed

**Found by** an independent tester (a model), in Chromium.

**Symptom.** The dialog listed one file. Its button also reverted a colleague's later save, and revived a deleted file. A milestone's "Restore all" did the same.

**Cause.** The confirmation sent only the time, and started an unrelated restore.

**Fix.** A dry run keeps a hash of each change: the path, the new content and the contents that it replaces. `POST restore` with `preview` checks each write against those,
and reports any other as skipped.

**Rejected on paper.** Refusing the whole restore on any difference. In a busy folder it might never be confirmed.

**Cost.** 8 bytes per listed change, for the last 8 dry runs.

**Tests.** `RestorePlanScenarioTest#confirmedPreviewChangesOnlyWhatItListed`; `page.test.js`.
