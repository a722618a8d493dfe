# A lockless save conflicts with the version that it was made from

**Found by.** An independent tester (a model), with `lockless_save_keeps_loaded_version.py`. 045537e3 has it too.

**Symptom.** A third user has loaded a `.psd` file when a concurrent version arrives and takes its name. The next save is a conflict with both versions, also with
the loaded one, on every device. It breaks BR2 and BR8, and `docs/limits.md` does not list it. A document with a descriptor replaces the loaded version.

**Cause.** `LoadedDocuments.createConcurrentRow` gives the save no base if the loaded version is still live. That is the accepted cost of
[another fix](stale-save-replaces-conflict-copy.md). It does not arise if a loaded version keeps the plain name when a concurrent one arrives.

**Fix.** Open; not attempted. Every version stays, and replacing the copy would bring that loss back.

**Cost.** None, since the code is unchanged.

**Test.** `lockless_save_keeps_loaded_version.py`, an expected failure.
