# A milestone of a directory loses an owner-only mode that a file has inherited

Found by: an independent tester (a model).

**Symptom.** One user runs `chmod 600 Work/salaries.txt`, while another edits it and renames it to `Issued/salaries.csv`. Every device
gives the new file mode 0600. A milestone of `Issued` stores it as 0644, and `restore --output` from the milestone or with `--at` writes it so.
045537e3 has this too, and also restores the deleted file into the folder as 0644.

In one random run with 151,000 further files, a backup restore, a milestone and the archive of the whole folder also wrote one version of a
conflict as 0644, which had 0600 in the working copy. Two concurrent directory renames had given one path to a restricted file and an
unrestricted one, whose home paths were on different pages. With one page, all three were right.

**Cause.** From reading: `TreeProjection` resolves `NodeState.listSources` among the nodes that `PointInTime` has read. A source outside the
`FileScope`, or on another page, is never added as a context home, so it counts as unrestricted. The versions of a conflict likewise share
their permissions only within a page.

**Fix.** `PointInTime` reads the homes of the sources too. `RestrictedPaths` collects the owner-only files of all pages in a first pass, for restores and for milestones.
`RestoreModelTest` found both cases too, once it had small pages. Existing milestones keep the mode that they have stored.

**Cost.** One more pass over the history if a source is outside the path. A milestone or archive of over 150,000 paths reads the history twice. Not measured.

**Tests.** `regressions/load/milestone_loses_inherited_owner_only.py` has the first case; `RestorePlanScenarioTest`: `#outputKeepsARestriction*`, `#conflictAcrossPages*`; `StateWindowsTest`.
