# A directory that replaces a file hides a new name

**Found by.** Seeds 7253 (7a8d8b82) and 59055 (f4ffd958): `rm -r d`, where `d/e` is a file, and then `mkdir -p d/e; mv b.txt d/e/c.txt`. The delete of `b.txt` was published alone, and a concurrent edit did not follow the rename.

**Cause.** A directory is scanned only once it has a row. `d/e` first waited 1 s to learn whether `d` was recreated, and the delete of `b.txt` settled in the same second.

**Fix.** Such a directory gets its row before any wait. The alternative, counting its task as work of the detection barrier, leaves the race when both tasks await the same round.

**Test.** `DeleteOrderScenarioTest#fileThatMoves*`.
