# A small burst of saves waited for the whole of an import

**Cause.** `LaneClassifier` puts the changes of a directory in the bulk lane beyond 48 files or 2 MiB of new ones. That lane is first in, first out,
so a 20 kB save after three new files of 1 MB took 82 s behind an import.

| Option | Outcome |
|---|---|
| Exempt small files from the limit on bytes | Not built. The fourth large file and the 49th small one would still wait. |
| Share the bulk lane among directories | Not built. The path table, the transfer queues and the seal queue would each need it. |
| Scan the burst again in the interactive lane | No effect by itself: its files are spooled and queued after 1 s. |
| **Promote the queued operations too** | Chosen (`DemotedSaves`) |

A burst of at most 8 MiB is promoted 10 s after its last file. Without an earlier import it is published by then, and delays no ordinary save.

**Cost.** An import of one file into each of many known directories looks like many bursts. A limit of 8 MiB, which refills in about a minute, bounds what it gets of the interactive lane.
Other bursts get no promotion meanwhile, and neither do changes that only a listing finds.

**Test.** `ImportScenarioTest#smallBurstDoesNotWaitForAnEarlierImport`. Without the fix, 3 of 4 and 48 of 100 files have arrived after 20 s.
