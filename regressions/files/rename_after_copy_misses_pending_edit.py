"""After a move to another disk, an offline rename takes along an edit that was still downloading.

Promise: WC21 (a concurrent edit follows its file's rename), RC7. docs/recovery.md: the comparison after a move to another
disk "needs no server".
Steps: a colleague's edit of plan.dwg is merged on the laptop, but its download is slow. The laptop is paused, and its
working copy is replaced by a `cp -a` copy. Still offline, its user runs `mv plan.dwg ground.dwg`. It resumes.
Expected: only ground.dwg exists, with the colleague's edit.
Got: plan.dwg has the edit, and ground.dwg is a new file with the replaced version. No conflict is listed.
Control: the daemon restarts without the copy.
"""
import sys
from harness import *

IS_CONTROL = sys.argv[-1] == "control"
EDIT_SIZE = 8 << 20


def test_rename_after_copy(cluster, laptop, desktop):
    write_file(desktop.root / "plan.dwg", b"first")
    cluster.wait_for_sync()
    configuration_path = laptop.home / "device.conf"
    configuration = configuration_path.read_text()
    configuration_path.write_text(configuration + "\ndownload_limit = 256 kbit/s\n")
    laptop.run_command("reload")
    write_file(desktop.root / "plan.dwg", os.urandom(EDIT_SIZE))
    if not wait_until(lambda: "downloading a/plan.dwg" in laptop.run_command("status").stdout):
        raise RuntimeError("the download of plan.dwg did not start")
    laptop.run_command("pause")
    laptop.stop_daemon()
    configuration_path.write_text(configuration)
    if not IS_CONTROL:
        former_root = laptop.root.rename(laptop.home / "former")
        subprocess.run(["cp", "-a", former_root, laptop.root], check=True)
        shutil.rmtree(former_root)
    cluster.start_nodes()
    time.sleep(12)
    (laptop.root / "plan.dwg").rename(laptop.root / "ground.dwg")
    time.sleep(4)
    laptop.run_command("resume")
    cluster.wait_for_sync()
    cluster.wait_for_sync()
    for device in (laptop, desktop):
        sizes_by_path = {path: len(content) for path, content in read_tree(device.root).items()}
        check_equal(f"{device.name}: file sizes", sizes_by_path, {"ground.dwg": EDIT_SIZE})


run_scenario(test_rename_after_copy)
