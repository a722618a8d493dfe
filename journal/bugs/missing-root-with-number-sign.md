# An unavailable root kept the daemon from starting

An independent tester (a model) unplugged a disk named `Disk #2`. No folder synced, because the check for a mistyped comment
refused the root, although `folder join` had written it in quotes. The check now skips a quoted value and a `#` before a digit.

The same happened to any root whose path gave an error other than "not found", such as a file in place of its parent or a dead
mount. `FileSystems.canonicalizePath` now resolves the accessible part, and the folder reports the error.

Tests: `DeviceSettingsTest.acceptsUnavailableRoot`, and the script `missing_root_with_number_sign`.
