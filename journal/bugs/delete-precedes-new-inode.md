# A delete preceded its new name, which had another inode

**Found by.** The simulator, in seeds 2740048, 2747620, 3103052 and 3107428 of 0b4be7ca. All four were replayed and traced there.

**Symptom.** Other devices had a renamed file under neither name until its new name was published.

**Cause.** Only the inode related the two names, where the disk has inode numbers.

| Seed | Why the inode differs | State |
|---|---|---|
| 2747620 | A backup with timestamps was restored in the second after the rename. | Open |
| 3103052 | The same for a symbolic link, without timestamps, under invalid rules. | Open |
| 2740048, 3107428 | The file was saved and renamed before any scan, or while the daemon was stopped. | Open. Its bytes are new too, so nothing on the disk relates the names. |

**Failed attempt.** In c90700b3, a delete also waited for a new file with its size and modification time. That is also the evidence of `cp -a`, so on a full grid a refused copy blocked the deletes of its originals,
which were to free the space. An independent tester (a model) found that, and the change was undone.

**Not chosen.** Equal bytes alone: a large file is hashed only by its upload, and a queued one not before its turn. Waiting for every recent new file: on a full grid no delete could free space.

**Not reproduced.** The seeds' own timing depends on their commit. In 48 scenario variants with a restore, the start of a rebuild kept both names or the order was right. So the test copies the file with its time.

**Fix.** Open.

**Cost.** None, since the attempt is undone.

**Test.** `DeleteOrderScenarioTest#deleteAwaitsANewNameWithItsSizeAndTime`, which is expected to fail.
