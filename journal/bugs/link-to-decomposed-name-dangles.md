# A link to a decomposed name dangles on other devices

**Found by:** an independent tester (a model).

**Symptom:** A directory with an NFD name and a link to it were synced. On another Linux device the link led nowhere, and `flette
status` had no warning.

**Cause:** Names are installed in NFC, but a link's target is copied byte for byte.

**Fix.** An install, an output and the mount spell each name of a target in the folder as the disk does. The local hash of a relative target ignores its normalization,
so no device publishes that spelling as an edit. The hash in an older row is converted when it is read. A new link is [published in NFC](respelled-link-conflicts-with-itself.md).

**Rejected.** Composing the target only when it is read, or only at the install: each device would publish an edit of the links that earlier releases have published.

**Cost.** From the code: a change of only a relative target's normalization is not synced, as for names. A link that an earlier release has installed stays as it is, and `flette status` names it if it dangles.

**Tests:** `NameScenarioTest#linkSpellsItsTarget*`; `link_to_decomposed_name_dangles.py strict`.
