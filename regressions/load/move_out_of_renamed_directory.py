"""With the daemon stopped, a file leaves a directory that is then renamed. A colleague's edit must follow the file.

With `lost_index`, the index is removed too.
"""
import os, shutil, subprocess, sys
from harness import Cluster, exit_with_result, list_files, start_nodes

# The order of the scans may matter, so the names vary. After a trailing space, the colleague also renames the target.
COMMANDS = [f"mv M/a.dat {target}/b.dat; mv M {name}{colleague_rename}" for target in "AZ" for name in "BY" for colleague_rename in ("", " ")]


def wait_until_synced(devices):
    for state in ("acknowledged", "synced"):
        for device in devices:
            if not device.wait_for_state(state, 90):
                raise TimeoutError(f"{device.name} is not {state}")


with Cluster("move-out-of-renamed-directory", 24000, server_count=10) as cluster:
    editor, mover = cluster.devices
    for index in range(len(COMMANDS)):
        for path in ("M/a.dat", "M/other", "A/other", "Z/other"):
            editor.write_file(f"{index}/{path}", f"{index}/{path}".encode())
    start_nodes(cluster.nodes)
    wait_until_synced(cluster.devices)
    mover.stop_daemon()
    if "lost_index" in sys.argv[1:]:
        shutil.rmtree(f"{mover.home}/state")
    for index, command in enumerate(COMMANDS):
        subprocess.run(["sh", "-ec", command], cwd=f"{mover.root}/{index}", check=True)
        editor.write_file(f"{index}/M/a.dat", b"edit")
        if command.endswith(" "):
            os.rename(f"{editor.root}/{index}/A", f"{editor.root}/{index}/A2")
            os.rename(f"{editor.root}/{index}/Z", f"{editor.root}/{index}/Z2")
    wait_until_synced([editor])
    start_nodes([mover])
    wait_until_synced(cluster.devices)
    violations = []
    for index, command in enumerate(COMMANDS):
        files = {path: editor.read_file(f"{index}/{path}") for path in list_files(f"{editor.root}/{index}") if path.endswith(".dat")}
        if [(os.path.basename(path), content) for path, content in files.items()] != [("b.dat", b"edit")]:
            violations.append(f"{command!r}: {files}")
exit_with_result(violations)
