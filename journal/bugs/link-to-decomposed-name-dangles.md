# A link to a decomposed name dangles on other devices

**Found by:** an independent tester (a model).

**Symptom:** A directory with an NFD name and a link to it were synced. On another Linux device the link led nowhere, and `flette
status` had no warning.

**Cause:** Names are installed in NFC, but a link's target is copied byte for byte.

**Fix.** Open.

**Tests:** `regressions/files/link_to_decomposed_name_dangles.py`.
