# A milestone of a directory loses an owner-only mode that a file has inherited

Found by: an independent tester (a model).

**Symptom.** One user runs `chmod 600 Work/salaries.txt`, while another edits it and renames it to `Issued/salaries.csv`. Every device
gives the new file mode 0600. A milestone of `Issued` stores it as 0644, and `restore --output` from the milestone or with `--at` writes it so.
045537e3 has this too, and also restores the deleted file into the folder as 0644.

In a folder with over 150,000 paths, a backup restore, a milestone and the archive of the whole folder can also write one version of a
conflict as 0644, which has 0600 in the working copies. Two concurrent renames have given one path to a restricted file and an
unrestricted one, whose home paths are on different pages. This case was not run on 045537e3.

**Cause.** From reading: `TreeProjection` resolves `NodeState.listSources` among the nodes that `PointInTime` has read. A source outside the
`FileScope`, or on another page, is never added as a context home, so it counts as unrestricted. The versions of a conflict likewise share
their permissions only within a page.

**Fix.** `PointInTime` reads the homes of the sources too. `RestrictedPaths` collects the owner-only files of all pages in a first pass, for restores and for milestones.
`RestoreModelTest` found both cases too, once it had small pages. Existing milestones keep the mode that they have stored.

**Cost.** One more pass over the history if a source is outside the path. A milestone or archive of over 150,000 paths reads the history twice. Not measured.

**Tests.** `regressions/load/milestone_loses_inherited_owner_only.py` has the first case; `RestorePlanScenarioTest`: `#outputKeepsARestriction*`, `#conflictAcrossPages*`; `StateWindowsTest`.
