# A restart of the service killed an application that the page had opened

**Found by:** an independent tester (a model).

**Symptom:** Under a real `systemd --user` with the packaged unit, `systemctl --user restart flette-device`, which every upgrade of the
package runs, killed the application that **Open** had started. A crash of the daemon did the same.

**Cause:** `DeviceNode` serves `POST files/open` with `DesktopOpener`, which starts a child of the daemon. It stays in the cgroup of
`flette-device.service`, whose `KillMode` is the default. By reading, it also shares the process group, which launchd and Ctrl-C end, and
inherits `LC_ALL=C.UTF-8` and a `JAVA_HOME` that names the reduced runtime.

**Fix.** Open.

**Tests:** `regressions/load/service_restart_kills_opened_application.py`.
