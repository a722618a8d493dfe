# Pins were lost in renames that create a node

**Found by.** An independent tester (a model), with `pin_lost_after_rename.py` and `pin_lost_in_exchange_of_pinned_directories.py`.

**Symptom.** A file lost its pin with a new extension, a longer stem or a rename over another. An exchange of two pinned directories left one pin.

**Cause.** Only directories followed their sources. In an exchange, the pin that was stored under a path was deleted as a duplicate of the one that arrived there, and a
pin could bind to a directory's former node.

**Fix.** A pin is at its nodes, else at those that were made from them, else at its last path. The former path of a file stays pinned too, because the new name may be a
backup.

A later tester (a model) lost pins in renames of claimed files, with `pin_of_claimed_file_lost_after_renames.py`. The claim's `chmod` updated the old file's row after its delete was merged,
and the pin was stored again without nodes. A path without nodes now leaves its pin alone. The first guess, that the new name had arrived before the delete, was wrong: sources are transitive.

**Cost.** A backup that a slow save renames becomes pinned too.

**Tests.** `PinScenarioTest#pinFollows*`, `#documentStaysPinned*`, `#exchangeKeeps*`; both scripts.
