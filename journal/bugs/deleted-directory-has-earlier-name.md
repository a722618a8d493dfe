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
The deleter had published one file and the directory, and the other files 50 ms later. Six timings in the simulator did not show it.

**Test.** `deleted_directory_shows_earlier_name.py`.
