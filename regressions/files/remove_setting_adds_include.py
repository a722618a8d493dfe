"""The page's "Remove this setting" must remove an exclude that matches nothing, and change nothing else.

Promise: docs/commands.md (`folder selection`); the button's own text.

Steps: a laptop has `--include Drawings --exclude Scans`, and no `Scans` exists. The Overview offers "Remove this setting",
whose request this script sends. A colleague then creates `Scans/north.e57`.

Expected: the selection is `include Drawings`, and the laptop does not download the scan.
Got: the selection also has `include Scans`, and the scan is downloaded.

With `--control` the exclude is removed by `flette folder selection remove`.
"""
from harness import *

IS_CONTROL = "--control" in sys.argv


def test_remove_setting(cluster, laptop, desktop):
    write_file(desktop.root / "Drawings/plan.dwg", b"plan")
    cluster.wait_for_sync()
    laptop.run_command("folder", "selection", "add", "a", "--include", "Drawings", "--exclude", "Scans")
    cluster.wait_for_sync()
    if not wait_until(lambda: [warning["path"] for warning in laptop.get_status()["warnings"]] == ["Scans"]):
        raise RuntimeError("status has no warning for the exclude 'Scans'")
    if IS_CONTROL:
        laptop.run_command("folder", "selection", "remove", "a", "Scans")
    else:
        laptop.call_api("POST", "folder/selection/remove", path="Scans")
    write_file(desktop.root / "Scans/north.e57", b"scan")
    cluster.wait_for_sync()
    selection = json.loads(laptop.run_command("folder", "selection", "list", "a", "--json").stdout)
    check_equal("selection", selection, {"include": ["Drawings"], "exclude": []})
    check_equal("files on the laptop", list(read_tree(laptop.root)), ["Drawings/plan.dwg"])


run_scenario(test_remove_setting)
