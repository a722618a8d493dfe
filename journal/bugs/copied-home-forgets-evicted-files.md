# A copied home forgot its evicted files

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A home with files on demand was moved with `cp -a`. The next save of an evicted file conflicted with its own base. An owner-only one that a colleague had deleted or renamed was published with mode 0644.

**Cause.** The rebuild of a whole copy cleared the table of evicted files with those that describe inodes.

**Fix.** It keeps that table. While the rebuild runs, a file at an evicted path gets the evicted mode but not its base: after a backup is restored over the present files,
that file can be a version that was fetched later, and would be published again.

**Open.** A save before the end of that rebuild therefore still conflicts with the evicted version. Both versions are kept.

**Cost.** A file that was fetched after a restored backup [can get the evicted mode](restored-home-reapplies-evicted-mode.md).

**Tests.** `CopiedEvictionScenarioTest`, with the expected failure `saveBeforeTheFirstStartReplaces*`; `copied_home_forgets_evicted_files.py`.
