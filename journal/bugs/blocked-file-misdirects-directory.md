# A blocked file keeps its directory bound to a node that has been renamed

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A laptop has one unreadable new file in `Draft`. A colleague renames `Draft` to `Issued` and creates a new `Draft`, and the laptop shows both.
From then on, each file that its user creates in `Draft` moves to `Issued` on every device. A rename of `Draft` renames `Issued` too, which merges
the two directories and invents conflicts. 045537e3 keeps them apart.

**Cause.** `UncapturedChanges.findNewEntry` holds the directory's row until the blocked file is captured, which may be never. The children of the
new node are installed meanwhile, but every later capture takes the directory's node from the old row.

**Fix.** Fixed: [install-overtakes-capture](install-overtakes-capture.md) has the change, its cost and its test.

**Tests.** `blocked_file_misdirects_directory.py`.
