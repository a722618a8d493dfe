# The undo of a mass delete reverted other deletes, and omitted files silently

**Found by** an independent tester (a model): `mass_undo_reverts_unrelated_delete.py`, `mass_undo_reverts_delete_made_meanwhile.py`, `mass_undo_omits_replaced_name_silently.py`, and the page.

| Symptom | Cause | Fix |
|---|---|---|
| A version that a colleague had deleted returned. | Every delete of the burst's nodes was omitted. | Only a delete of the burst's versions is. A merged record keeps the effect on its own predecessors. |
| A file that was deleted during the undo returned. | Whatever was missing at its turn was written. | A path that has vanished since the start is skipped. |
| A file whose name was taken neither returned nor was reported. | Both nodes shared the path in the page, so the present one counted as restored. | The page omits the successor. |
| After a rename of the directory, nothing was restored. | The notice has a path. | The root is resolved from the chain of the burst's first delete. |

A second model found with `repeated_mass_undo_duplicates_files.py` that the same command, once the notice had ended, wrote the files again under the old name.
A deleted file is now omitted if its present path outside the root has its content, and with `--missing-only` reported if that has other content.
Reporting it in every restore refused a file that had been moved out and deleted (`restore_skips_file_deleted_elsewhere.py`).

Deletes of log formats 1 and 2 name no versions, and keep the former rule.

**Cost.** One more segment is read; not measured.

**Tests.** `MassUndoScopeScenarioTest`; `mass_undo_reverts_delete_made_meanwhile.py`; `page.test.js`.
