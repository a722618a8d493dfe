# A restore takes the pin of a directory that stays

**Found by.** An independent tester (a model), with `restore_takes_pin_of_remaining_directory.py`. 77487081 keeps the pin.

**Symptom.** `Project/Survey` is moved to `Site/Survey` and pinned there. `restore Project --remove-new` leaves that directory, but its pin goes to the new `Project/Survey`.
So does every later pin of `Site/Survey`, whose new files are not downloaded.

**Cause.** Since 5ae926f5 the restored directory names the moved one as its source. `PinnedPaths.listShownPaths` returns only such successors, also while the pinned node is shown.

**Fix.** A pin stays while its own directory is neither deleted nor replaced (`RestoredSourceScenarioTest#directoryThatStays*`).
A deleted one that an offline save keeps is pinned by its path alone (`#directoryThatAnOfflineSave*`).

**Cost.** The pin of an owner-only directory [no longer follows](remove-new-loses-pin-of-renamed-directory.md) a restore. Shown by a test.

**Tests.** The script, and those two scenarios.
