# The model of undo and restore

## Problem

Testers found dozens of wrong undos and restores on 045537e3, most in combinations that no scenario had. A rule needs a check on histories that nobody has chosen.

## The tests

| Test | Work before the command | Requires |
|---|---|---|
| `UndoModelTest` | Two writers: edits, imports of up to 300 files, renames, `chmod`, offline conflicts | The tree and permissions of a model. A colleague edits, creates and renames during half of the undos. |
| `RestoreModelTest`, restore | Few names that are reused: exchanges, files against directories, offline races | `--remove-new` to a time or milestone gives the recorded tree, or names each difference. A colleague saves during half of the runs. |
| The same, outputs | The same | The outputs of the grid and of a backup, to a time and from a milestone, equal the recorded tree. |
| The same, undo | The same | No text of others is lost. Without a skip, a single writer is reverted. |

Trees are compared by exact paths on the restoring device, and with the colleague's apart from the names within a conflict. Four exemptions remain:

| Exemption | Why |
|---|---|
| A restore's dry run is not compared if a colleague saves during the run. | The save must be skipped, and with it each moved file and directory that depends on its path. The tree is still checked. |
| A text need not survive an undo if the colleague removed it during or after a race with the undone device's move of it, and the undo lists a path as `kept`. | Without that move the delete stands, as the manual says. |
| The version of a recorded conflict that had the plain name before a restore may keep it. The other must be in a copy. | The manual gives the name to either. Seeds 7180 and 8196 need it. |
| In an output, any version of a conflict may have the plain name. The number of copies is checked. | It depends on the device, and on the order of the pages. |

Two thirds of `RestoreModelTest`'s seeds read the history in pages of 1 to 4 paths.
Not covered: renames and deletes during a restore, milestones that are created in several pages, files on demand, and faults.

## Runs

| Commit | Seeds | Failed tests | Findings |
|---|---|---|---|
| 045537e3, with its own page size | 1 to 8 | 6 of 32 | All in `UndoModelTest`. |
| 57d4a789 and 26803b6c, and their drafts | 1 to 299 | | A [temporary copy's name](bugs/interrupted-restore-loses-moved-file.md), [two lost restrictions](bugs/milestone-loses-inherited-owner-only.md), a [file beside a directory](bugs/undo-differs-from-its-plan.md), and four errors of the new checks. |
| 7212d458 | 1,001 to 1,200 | 1 of 800 | The dry run renamed a file that its resolution had ended. |
| 8ea4fd94 | 2,001 to 2,200 | 4 of 800 | The dry run left a conflict copy in a new directory. An undo restored a file where a restored directory was needed. A deleted directory on another page made its successor owner-only. One check compared the names of a conflict across devices. |
| eac00221 | 3,001 to 3,200 | 1 of 800 | An error of the check: it missed that the colleague had deleted one of two equal files. |
| e8aeda3e | 4,001 to 4,200, not used for fixing | 1 of 800 | [Equal files on two pages](bugs/equal-files-on-two-pages.md), seed 4084. |
| 302c5473, cd2b30f2, with the stricter checks | 5,001 to 5,150 | 0 of 600 | |
| 08e88ba4, before a rebase | 7,001 to 7,200 | 1 of 800 | An error of the stricter check: the plain name of a conflict, seed 7180. |
| cc7ad70a, before a rebase | 8,001 to 8,200, only `RestoreModelTest` | 3 of 600 | **Open**: [a dry run's skip](bugs/undo-dry-run-skips-file-beside-directory.md), seed 8124. Seeds 8141 and 8196 were errors of the checks, which were corrected afterwards. |
| de231c38, before a rebase | 8,001 to 8,200, only `UndoModelTest` | 0 of 200 | |
| de231c38 before a rebase, and 09000ef8 | 9,001 to 9,200, only `RestoreModelTest`, not used for fixing | 0 of 600 | |
