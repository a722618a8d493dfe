# A device without the current key stalled, and was healthy

**Found by:** an independent tester (a model).

**Symptom:** One administrator home revoked a device through 2 servers, and another shared the folder through the other 8. Both commands
were repeated with exit code 0. The device that had been given access downloaded nothing, listed no problem, and `flette health` printed
"healthy". `admin rotate-key` ended the stall.

**Cause:** `GridEditor.shareFolder` signs nothing if the grant exists, although the device lacks the key of the current epoch, and a
repeated `revoke` rotates only if the revoked device has that key. The error of `KeyChain`, "no key for epoch", is retried and never
becomes a problem of the folder.

**Fix.** Fixed: [missing-folder-key](missing-folder-key.md) has the change, its cost and its test.

**Tests:** `regressions/load/missing_folder_key_stalls_silently.py`.
