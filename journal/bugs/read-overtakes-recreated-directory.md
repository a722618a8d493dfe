# A read that overtook a scan made a recreated directory a save

**Found by.** `conflict_makes_recreated_directory_a_save.py`, which failed in 1 of 4 runs on a loaded machine (30cae37d). That run has no trace.
A scenario with random delays of the user, the watcher and the workers gave the same tree in 11 of 300 seeds, without a conflict.

**Symptom.** A colleague renamed `Current` to `Archive`, while a user deleted it and created it again. The new files replaced those in `Archive`, whose versions left every working copy.

| Cause | Fix |
|---|---|
| The event of a deleted file led to a read of its successor before any scan had found the new directory. It was captured as a save, and so counted as a survivor for all other files. | A read of a new or changed entry then stats its ancestors (`AncestorStats`). If one is not the indexed directory, the capture waits for a `DetectionBarrier`. |
| A listing of the old directory arrived after the scans of the new one. Its stat of a deleted file or conflict copy outlasted the read that found that absent, and counted as a survivor. | `RecreatedDirectories` ignores the scan of a path that a later read has found absent. |

**Wrong guesses.** The first fix covered only indexed files, but a new file that a listing finds becomes a survivor too (1 of 600 seeds). The second covered only the parent, and missed a file in a new subdirectory.
A stale stat of a file that is present needs no fix, because its read replaces it.

**Not reproduced on real processes.** 60 recreations with random gaps of up to 20 ms passed on 5f4f715c. That these causes were the script's is an inference.

**Limit.** Without inode numbers and exact birth times, only the removal event shows a new directory, and a read can still precede it.

**Cost.** One `stat` per ancestor directory and batch of reads.

**Test.** `RecreationTimingScenarioTest`. Its 8 directed cases fail without their fix.
