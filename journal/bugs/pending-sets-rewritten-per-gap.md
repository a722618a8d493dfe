# Each closed gap rewrote every pending set

**Found by.** The promise checker's long plan on `f2541bbd`. Two devices ran out of heap, five filled an 8 GiB disk, and devices that never crashed were minutes late.

**Evidence.** One late device's index had 4,320 pending sets with 100 MB, of which 2,929 awaited the same dot. Its log had 86 MB, and its recovery journal 5.9 GB.

**Cause.** A set awaited the first of its missing intervals. When that arrived, the whole set was written again to name the next one. A device that
is behind 20 writers has thousands of gaps, and its sets share them. So one arriving segment rewrote most sets in a single transaction, and the device
fell further behind, which made more sets.

**Fix.** A set awaits a pseudorandom interval, so it is revisited about ln(gaps) times, and sets with the same gaps await different dots. A revisit writes only
the fragment that names the dot. The format is unchanged.

**Test.** `FolderIndexTest#arrivalOfAMissingDotRewritesNoPendingSet`: 50 sets with 1,000 gaps. Before, each of the 1,000 transactions was larger than all sets.
