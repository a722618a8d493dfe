# The page showed stale or partial lists

**Found by** an independent tester (a model), in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| A pinned directory claimed to have all its files. | The text depended only on the pin. | It no longer claims that. |
| Offline work that arrived in the period was not listed. | The filter uses the time of the save, and the log has no other. | The last page says so, and links to the week before. |
| After `mv site.jpeg site.jpg`, a search for the former name showed only a delete. | That rename is a delete and a new node. | The new file's row has the path of its deleted source. |
| Pages skipped or repeated rows. | They went by offset. | The search has a cursor, and the history continues after its last version. |
| A stale row restored a renamed file as a second one. | A version was written to any path that it once had. | It is reported as moved. At first this also hid another file at that path (`version_restore_ignores_reused_name.py`). |
| A deleted file was not found below its renamed directory. | The search used the path of the delete. | It follows the directory. |
| An emptied second page said "No conflicts." | It knew only its own rows. | It leads to the first page. |
| A failing opener showed nothing, and previews exceeded the limit of restores. | The exit code was ignored. Each card had its own queue. | The opener is awaited for 3 s. All previews share one queue. |

**Remainder.** An owner-only file has no source in its record, so its change of extension still shows only as a delete and a new file.

**Cost.** `flette open` and `flette ui` take 3 s with an opener that waits for its application.

**Tests.** `page.test.js`.
