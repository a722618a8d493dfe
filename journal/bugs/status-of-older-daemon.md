# `status` threw against a daemon of 0.1.0

An independent tester (a model) installed the new files and ran `status` before restarting the daemon. It ended with a
`NullPointerException`, because that daemon sends no transfers, mass deletes or warnings. They now default to empty.

Tests: `JsonTest`, and the script `upgraded_command_old_daemon`.
