# A recovered administrator home cannot reach servers that have moved

**Found by.** An independent tester (a model), on real processes.

**Symptom.** The key's backup names none of the present servers, and those have new addresses, as after the loss of an office. `admin publish --merge` exits with 1.
`admin set-address` then fails with "no server has number 0", also with `--offline`. No command reaches the grid. A regression: 77487081 passes.

**Cause.** Since [the merge takes only servers from its file](merge-sends-unchecked-change.md), `AdminSession.fetchFromServersOf` keeps nothing unless one answers at its listed address.

**Fix.** If no server answers and the file names unknown ones, its statements become this home's offline changes. `set-address --offline` then knows the servers. Once they answer,
the statements that they have are settled, and any other is checked like every offline change.

**Cost.** The move needs `--offline` and a second merge, which the error says.

**Test.** `merge_cannot_reach_moved_servers.py`.
