# A link to a decomposed name dangles on other devices

**Found by:** an independent tester (a model).

**Symptom:** A directory with an NFD name and a link to it were synced. On another Linux device the link led nowhere, and `flette
status` had no warning.

**Cause:** Names are installed in NFC, but a link's target is copied byte for byte.

**Fix.** Open. `flette status` now names the link.

**Considered, not built.** Composing the target when it is read changes the hash of links that earlier releases have published: each device would then publish an edit that no user made.
Composing it at the install has the same effect. Either way, a colleague's link would dangle on the device that has the decomposed name. A fix needs a local spelling of each link, as rows have for names.

**Tests:** `regressions/files/link_to_decomposed_name_dangles.py`, and with `strict` the expected failure.
