# The history's commands missed versions, or misread their input

**Found by** an independent tester (a model), with the scripts below.

| Script | Symptom and cause | Fix |
|---|---|---|
| `history_omits_save_after_crossed_moves.py` | The saves had the path of a move that lost, and the node was at its home path, so the scope did not have them. | The scope has every record of a node that is within the root now. |
| `search_misses_final_sigma.py` | `String.toLowerCase` maps a sigma by its neighbours. | Letters are folded one by one. |
| `posix_time_zone_shifts_restore.py` | Java reads `TZ=GMT+2` with the opposite sign, and other POSIX forms without daylight saving time. | A local time is refused unless `TZ` names a zone. |
| `restore_skips_unreadable_file.py` | A file with a bad sector was unchanged by the index's hash. | A restore reads each unchanged file, one at a time, and reports a failure. |
| `backup_restore_names_only_100_files.py` | A status listed 100 skipped paths. | The final one lists 100,000, and that of a backup all. |

**Cost.** A restore or dry run that may replace files reads the whole unchanged tree below its path from the local disk; not measured. At first only a single file was read, to save that.
A POSIX rule in `TZ` needs an offset in each time. The first version also refused `TZ=:/etc/localtime`, whose link is now followed.

**Tests.** `HistoryLookupScenarioTest`; `RestorePlanScenarioTest#directoryRestoreReportsADamagedFile`; `TimesTest#localTimeNeedsTheNameOfAZone`.
