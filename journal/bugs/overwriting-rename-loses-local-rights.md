# A rename over another entry lost local access rights

**Symptom.** One device had mode 0750 on `Payroll`. After a colleague's `rm -r Public; mv Payroll Public`, or an exchange of the two, its files were readable there. So was a file that was renamed over another.

**Cause.** Such a rename is no move. No record related the directories, and the installer ignored a file's `sources`.

| Option | Result |
|---|---|
| Move only the directories' nodes, and find their entries as renames | Built, and removed. Until the entries were captured, the installer moved them too. A cycle of three directories with one file name ended in a false conflict. |
| Delete the target's rows at once, and then capture an ordinary rename | Rejected without a prototype. It bypasses the waits that protect a delete, and cannot express an exchange. |
| A new directory that names both as its `sources` | Chosen. It needs no new field. |

**Fix.** The installer gives an entry the local rights of a restricted source. If the replaced entry was restricted too, the result is owner-only, since two modes with different groups have no other intersection.
No restriction is lifted, so after an exchange both names have it.

**A second cause.** A directory did not count as replaced if a scan had already found its former inode elsewhere.

**Limits.** The name keeps its rights if both directories are empty, and in a [quick save of a directory](temporary-directory-loses-local-rights.md).

**Tests.** Four in `RenamedAccessScenarioTest`. The simulated disk has only the owner-only flag, so other modes were not run.
