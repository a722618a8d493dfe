# After renames and a restart, the save of an evicted document conflicts with the version that it has loaded

**Found by.** An independent tester (a model), with `evicted_document_conflicts_with_loaded_version.py`. A regression of 11821fbd.

**Symptom.** A loaded lockless document's directory is renamed and renamed back, and its next version is loaded and evicted. After a restart, another rename and a download,
the save conflicts with that loaded version. Both versions stay. It breaks BR2.

**Cause.** By reading: the intermediate path keeps its earlier pin. A start orders the pins of a node by the first record of their paths, so that one counts as the latest.

**Fix.** Open; not attempted. [The fix that caused it](evicted-document-in-renamed-directory-overwritten.md) stays, since that bug lost a version.

**Cost.** None, since the code is unchanged.

**Test.** That script, an expected failure.
