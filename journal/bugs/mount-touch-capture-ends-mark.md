# In the mount, an overwrite right after a touch can replace an unread version

**Found by.** An independent tester (a model), with `mount_touch_capture_ends_mark.py`. It is a race: 1 of 450 files in the first three runs, and 5 of 150 on 77487081.

**Symptom.** `touch a.txt; echo new > a.txt` on a never-fetched file replaces the colleague's version everywhere, with no conflict. The history keeps it. It breaks BR3.

**Cause.** From reading the code: `UnseenVersions.observeCapture` takes the mark before it compares the hashes. So a capture of the `touch` that ends after the mark removes it,
and the overwrite finds none. [An append's capture](mount-append-revives-deleted-file.md) takes a mark in the same way.

**Fix.** That of the append, 090ed222: a capture of the state at the mark leaves it.

**Cost.** The daemon keeps the file's metadata with each mark, in memory. Not measured.

**Tests.** `EvictedSaveScenarioTest#changeThatPrecedesTheMark*`, with an append. The script passed its one run since, which proves little for so rare a race.
