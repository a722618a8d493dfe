# An evicted lockless document loses its protection if another file takes its former path

**Found by.** An independent tester (a model), with `evicted_document_with_reused_path_overwritten.py`. It is the rest of [an earlier bug](evicted-document-in-renamed-directory-overwritten.md).

**Symptom.** A loaded document is evicted, renamed and edited by a colleague. Another file at its former path is read or saved. After a download, the stale save
replaces the unread version with no conflict. The history keeps it. It breaks BR3 and WC31.

**Cause.** By reading: the pin is stored only under the former path, and the read or save of the next file there ends it.

**Fix.** Open. That of the earlier bug does not reach it, and no other was attempted. The pin would have to be stored by its node.

**Cost.** None, since the code is unchanged.

**Test.** That script, an expected failure.
