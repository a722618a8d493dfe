# The timers of a closed index stopped the daemon

**Found by.** An independent tester (a model), on real processes. The second timer was found in a search for the same mistake.

**Symptom.** A device had joined a folder that was since retired or unshared. It exited with "store is closed" 10 s after its upgrade from ccf68664.
By reading, it also exited 30 s after every start if that folder had 5,000 files or more.

**Cause.** `FolderTable.readStoredStatus` opens such a folder's index and closes it at once. The migration's commit started the idle timer, and the opening of a large index that of the catalog's refresh.
`FolderIndex.close` cancelled neither.

**Fix.** It cancels both.

**Cost.** None.

**Tests.** `retired_folder_stops_upgraded_daemon.py`; `FolderIndexTest.closedIndexOfALargeFolderRunsNoTimer`.
