# `flette open` missed a name in NFD

**Found by.** An independent tester (a model), with `open_misses_decomposed_name.py`.

**Symptom.** "Is not on this device", although the file was there.

**Cause.** The path was resolved from its NFC key.

**Fix.** A missing component is looked up among the names of its directory.

**Cost.** None.

**Tests.** The script.
