# `flette free` made no room on a full disk

**Found by.** An independent tester (a model), on real processes.

**Symptom.** With the home and the working copy on one full disk, each `flette free` failed with "the disk is full".

**Cause.** A device that cannot write its index keeps its folders closed, and an eviction needs the index. Only a changed configuration opened them with the home's reserve.

**Fix.** A request to free files opens them in the same way. That restarts the node, so this request fails with "try again", and the next one evicts.

**Cost.** The first request uses up all but 512 KiB of the reserve, until the disk has space again.

**Tests.** `files/free_fails_on_full_disk.py`.
