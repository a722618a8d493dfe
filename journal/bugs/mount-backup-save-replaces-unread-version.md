# In the mount, a save by a backup name or without truncation replaced an unread version

**Found by.** An independent tester (a model), on real processes.

**Symptom.** Vim's `:w!`, Word's save, `rsync --inplace` and `dd conv=notrunc` replaced a colleague's never-fetched file with no conflict. 045537e3 does the same.

**Cause.** The mount marked an unread version only before a truncation to 0, a delete or a rename over it.

**Fix.** Every call that removes bytes of such a version from its path marks it: also a rename away, a write below its end, and any truncation. A `touch` keeps it unread.
With those saves, seeds 102 and 121 of `mount_model.py` then showed that the backup of a version behind an open file survived its delete. It is now deleted once the document exists again.

**Regression.** At first every rename of an unread file marked its old name, so `mv b c; mv a b` and a filter that reads its backup made conflicts, as a reviewer (a model) showed with
`mount_rename_invents_conflict.py`. `UnreadBackups` marks only a rename to a backup name, and withdraws that at a read or a further rename.

**Open.** An append, or a rename that is not captured yet, before the overwrite: `mount_touch_hides_unread_version.py`. The first ends the unread state, and after the second the path has no row to mark.

**Cost.** A partial overwrite without a read is a conflict too. The rename of a file that was only just downloaded syncs the index.

**Tests.** `mount_tools_replace_unread_version.py`, `mount_model.py`.
