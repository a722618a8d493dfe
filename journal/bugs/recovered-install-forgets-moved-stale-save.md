# After a crash inside an install, a stale save under another name removes the unread version

**Found by.** A reviewer (a model), for macOS and Windows with a power loss. A test that crashes the daemon directly after the swap then showed it on Linux too, and without a power loss.

**Symptom.** A colleague's version of a loaded lockless document is installed, and the index has no durable record of that when the daemon stops. During the stop the
document is renamed or deleted, and the editor saves under another name. The unread version is deleted everywhere, with no conflict.

**Cause.** `LoadedDocuments` listed the unread versions that were absent at the start from the index's rows alone, and an intent is recovered later. The recovered row then
also counted as the file's return. Without read events, the recovery dropped the version of an absent document after a reboot, unlike that of a recorded install.

**Fix.** The path of an intent whose document is absent counts as vanished, and its recovered row does not end that. Both rules for a reboot now include an absent document.

**Cost.** That of [the recorded install](deleted-unread-version.md): a deliberate delete of the unread version and a new file of its type, in that stop, bring it back.

**Open.** On a volume without change times, such as FAT on Windows, nothing shows that the swap preceded a reboot. A later save over that unread version conflicts needlessly.
The modification time is the author's, so using it would drop the protection of a version that was installed after the boot. Not attempted; both versions stay.

**Tests.** `DeletedUnreadVersionScenarioTest#recoveredInstall*`, `#movedDocumentWithoutReadEvents*`; `#rebootWithoutChangeTimes*` is the expected failure.
