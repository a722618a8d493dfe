"""A restart of the device's service must not end an application that the page has opened.

Usage: service_restart_kills_opened_application.py [crash] [control]. Needs root, systemd and a cgroup2 mount. It runs its own
`systemd --user` with the packaged unit, in private mount and cgroup namespaces.

Promises: **Open** starts the desktop's application "like a double click" (docs/security.md), and an upgrade of the package restarts
every user's device (docs/install.md).
Steps: the page's route `files/open` starts an application for plan.dwg. Then `systemctl --user restart flette-device`, as in the
package's postinst. With `crash`, the daemon gets SIGKILL instead, and systemd starts it again.
Expected: the application keeps running.
Got: systemd kills it, so its unsaved work is lost.
Control: `flette open` starts the application.
"""
import contextlib, json, os, pathlib, shutil, signal, subprocess, sys, time
from harness import FLETTE_BINARY, Cluster, exit_with_result, log_message, read_file, run_command, start_nodes, wait_until

IS_CONTROL: bool = "control" in sys.argv[1:]
IS_CRASH: bool = "crash" in sys.argv[1:]
UNIT_PATH = pathlib.Path(__file__).resolve().parents[2] / "packaging/services/systemd/flette-device.service"
# $1 is the launcher. systemd looks for `flette` in a fixed list of directories.
MANAGER_SCRIPT: str = """set -e
mount -t cgroup2 none /sys/fs/cgroup; mount -t tmpfs none /run; mount -t tmpfs none /usr/local/sbin
mkdir -p /run/systemd/system; ln -s "$1" /usr/local/sbin/flette; ln -s "$HOME/bin/xdg-open" /usr/local/sbin
exec /lib/systemd/systemd --user --unit=default.target --log-target=console"""


def is_running(process_id: int) -> bool:
    return bool(read_file(f"/proc/{process_id}/cmdline"))


def create_cgroup() -> str:
    mount_point = next(line.split()[1] for line in read_file("/proc/mounts").decode().splitlines() if line.split()[2] == "cgroup2")
    parent = next(line[3:] for line in read_file("/proc/self/cgroup").decode().splitlines() if line.startswith("0::"))
    path = f"{mount_point}{parent}/flette-regression-{os.getpid()}"
    os.mkdir(path)
    return path


def try_empty_cgroup(path: str) -> bool:
    """Kills the processes at and below `path`. cgroup.procs omits exiting ones, which still make rmdir fail with EBUSY."""
    for directory, _, _ in os.walk(path):
        for process_id in (read_file(f"{directory}/cgroup.procs") or b"").split():
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(process_id), signal.SIGKILL)
    return b"populated 0" in read_file(f"{path}/cgroup.events")


def remove_cgroup(path: str) -> None:
    assert wait_until(lambda: try_empty_cgroup(path), 60) is not None, f"{path} is still populated after 60 s"
    for directory, _, _ in os.walk(path, topdown=False):
        os.rmdir(directory)


with Cluster("service-restart-kills-opened-application", 26300, server_count=10, device_count=1) as cluster:
    (device,) = cluster.devices
    user_home = pathlib.Path(cluster.directory, "user")
    for name in (".local/share", "bin", "run", "units"):
        (user_home / name).mkdir(mode=0o700, parents=True)
    (user_home / ".local/share/flette").symlink_to(device.home)
    shutil.copy(UNIT_PATH, user_home / "units")
    for name in ("default.target", "basic.target", "shutdown.target"):
        (user_home / "units" / name).write_text("[Unit]\nDescription=Empty target\n")
    # As the real program does on most desktops, this one starts the application and exits.
    (user_home / "bin/xdg-open").write_text(f"#!/bin/sh\nsleep 600 &\necho $! >{user_home}/application.pid\n")
    (user_home / "bin/xdg-open").chmod(0o755)
    os.environ["PATH"] = f"{user_home}/bin:{os.environ['PATH']}"
    environment = {**os.environ, "HOME": str(user_home), "XDG_RUNTIME_DIR": f"{user_home}/run", "SYSTEMD_UNIT_PATH": f"{user_home}/units",
                   "SYSTEMD_GENERATOR_PATH": "/nonexistent", "SYSTEMD_ENVIRONMENT_GENERATOR_PATH": "/nonexistent"}
    environment.pop("DBUS_SESSION_BUS_ADDRESS", None)
    assert start_nodes(cluster.servers)

    cgroup, application_id = create_cgroup(), None
    try:
        manager = subprocess.Popen(["unshare", "--mount", "--cgroup", "sh", "-c", MANAGER_SCRIPT, "sh", FLETTE_BINARY], env=environment,
                                   preexec_fn=lambda: pathlib.Path(cgroup, "cgroup.procs").write_text("0"))
        # The harness calls the API only while the node has a process.
        device.process = manager

        def run_systemctl(*arguments: str) -> int:
            command = ["nsenter", "--mount", "--target", str(manager.pid), "systemctl", "--user", *arguments]
            return subprocess.run(command, env=environment).returncode

        def wait_for_sync() -> None:
            run_command("wait", "--until", "synced", "--timeout", 120, "--home", device.home).check_returncode()

        assert wait_until((user_home / "run/systemd/private").exists, 30) is not None
        assert run_systemctl("start", "flette-device") == 0
        wait_for_sync()
        device.write_file("plan.dwg", b"drawing")
        wait_for_sync()
        if IS_CONTROL:
            run_command("open", "a/plan.dwg", "--home", device.home).check_returncode()
        else:
            log_message(device.call_api("files/open", method="POST", folder="a", path="plan.dwg"))
        assert wait_until(lambda: read_file(user_home / "application.pid"), 30) is not None
        application_id = int(read_file(user_home / "application.pid"))
        time.sleep(3)
        assert is_running(application_id)

        if IS_CRASH:
            os.kill(json.loads(read_file(f"{device.home}/run/daemon.json"))["process_id"], signal.SIGKILL)
        else:
            assert run_systemctl("restart", "flette-device") == 0
        wait_for_sync()
        has_survived: bool = is_running(application_id)
    finally:
        device.stop_daemon()
        if application_id and is_running(application_id):
            os.kill(application_id, signal.SIGKILL)
        remove_cgroup(cgroup)
    exit_with_result([] if has_survived else ["the restart of flette-device.service killed the application that the page had opened"])
