# Changes that are not applied

Speed changes wait until every known loss, leak and wrong answer is closed. Apply one with `git apply -3`, and then delete it here.

| Patch | Base | Content | State |
|---|---|---|---|
| content-reuse.patch | 430509cf | A copy reuses stored chunks; smaller index rows | Not timed |
| server-index.patch | d7687e35 | Time-ordered pack IDs; no index reads on a server's loop | Not timed |
