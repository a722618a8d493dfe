# A busy metrics port stopped the daemon

An independent tester (a model) set `metrics_listen` to a port in use. `reload` restarted the node, whose bind failed. The daemon
exited, and `reload` took the missing daemon for success.

Refusing only the reload was rejected: the daemon would still have failed at the next boot. A failed bind is now logged and makes the
node unhealthy. `reload` tries it again, and exits with 1 if it fails or if the daemon stops during the reload.
Cost: a server or device with a busy metrics port now starts, where it used to exit with 1.

Tests: two cases of `MonitoringTest`, and the script `reload_with_busy_metrics_port`.
