# A deleted directory briefly has its earlier name

**Found by.** One P4 report of the promise checker's rebalancing plan. The product is wrong, not the checker.

| Seconds | Event |
|---|---|
| 52.9, 53.9 | d000 renames `D` to `E`, and d001 concurrently deletes `D`. The file survives in `E`. |
| 64.2 | d002 renames `E` to `F`. All three devices show that by 66.0. |
| 83.3, 83.4 | d001 and d002 delete `F`. |
| 84.7 | d000 has moved the file back to `E`. |
| 85.1 | It is gone. |

**Reduction.** On edcc76df with real processes, the earlier name appeared in 12 of 12 such histories. It also appeared without the first delete, and with a single deleter.
The deleter had published one file and the directory, and the other files 50 ms later. Thirteen scenarios in the simulator, with up to 1,500 files, did not show it.

**Cause.** The first file's delete includes the directory's, which must leave the guarded KEEPs of the files whose deletes follow. `RowTree.hasRowBelow` looked for those files in a view that omits
vanished rows. So their KEEPs were collected, and only their SAVEs, which have the earlier name, remained until the next segment. The first guess was the reader's cursor for guards; a log line on the deleter refuted it.

**Fix.** Since 59a7d332, which was made independently, it [reads the rows themselves](directory-delete-collects-a-pending-keep.md). The script failed on its first directory in 2 of 2 runs before, and passed all five in one run with only that change.

**Test.** `deleted_directory_shows_earlier_name.py`.
