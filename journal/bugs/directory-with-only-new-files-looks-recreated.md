# Without inodes, a directory with only new files looks recreated

**Found by.** The simulator, in seeds 5111071 and 5112018 of 77487081. Seeds 6106564, 6107511, 6111133 and 6114279 of 5f4f715c have the same trace; they were not followed into the code.

**Symptom.** On Windows, a user deletes a directory's last file and adds another while the daemon is stopped. The directory is published as deleted and created again.
If a colleague has renamed it meanwhile, the deleted file returns under the new name, and the new file stays at the old one. Nothing is lost.

**Cause.** `ChangeDetector.observeReplacement` counts a listing with only new entries as a removal event, also if the birth time is unchanged.

**Fix.** Open, and not attempted. An unchanged birth time is no proof: NTFS gives a name that is used again within 15 s the birth time of its predecessor. Trusting it would make
`rm -r D; mkdir D` a series of deletes in `D`, which [remove the files of a concurrent rename](replacement-removes-renamed-version.md). That loss is worse.

**Cost.** None, since the code is unchanged.

**Test.** `ReplacedDirectoryScenarioTest#directoryWithOnlyNewFiles*`, an expected failure.
