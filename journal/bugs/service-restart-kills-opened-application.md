# A restart of the service killed an application that the page had opened

**Found by:** an independent tester (a model).

**Symptom:** Under a real `systemd --user` with the packaged unit, `systemctl --user restart flette-device`, which every upgrade of the
package runs, killed the application that **Open** had started. A crash of the daemon did the same.

**Cause:** `DeviceNode` serves `POST files/open` with `DesktopOpener`, which starts a child of the daemon. It stays in the cgroup of
`flette-device.service`, whose `KillMode` is the default. By reading, it also shares the process group, which launchd and Ctrl-C end, and
inherits `LC_ALL=C.UTF-8` and a `JAVA_HOME` that names the reduced runtime.

**Fix.** The unit has `KillMode=process`, and the launchd job `AbandonProcessGroup`, which has never run on a Mac. `systemd-run --scope` would also give the application
its own cgroup, but needs a fallback for daemons outside systemd. Ctrl-C on a daemon in a terminal still reaches the application.

**Cost.** systemd logs the remaining processes at the next start.

**Tests:** `ServiceFilesTest`, which only reads the two files, and `regressions/load/service_restart_kills_opened_application.py`.
