# Without inode numbers, only an event revealed a replaced directory

**Found by.** A review of the undecidable cases (a model), and seeds 2946 and 9950 on dd24edb0.

**Symptom.** On FAT, with the daemon stopped, `rm -r D; mkdir D` deleted the files of a concurrently renamed `D`. After `mv D F; mkdir D`, a concurrent new file stayed in `D`.
NTFS was never affected: the product reads its file IDs, which the simulator's Windows profile omits.

**Fix.** The index records a digest of such a directory's birth time. For the rename, a new directory waits for the rename search, and a moved file or subdirectory proposes its parents, the outermost first.
The probe accepts that only if `F` is no younger than the present `D`, which excludes `mkdir F; mv D/* F`.

**Rejected.** Using the birth time as an inode number. The directories of one clock tick share it, so an import would suspend each for all the others.

**Limit.** Windows passes the birth time to a name that is reused within 15 s. The delete is then [undecidable](../undecidable-cases.md#renames). The Windows code was not run on Windows.

**Tests.** `ReplacedDirectoryScenarioTest#*WithoutInodesAndEvents`.
