"""A tree that a colleague deletes and creates again much later keeps its local modes, also across a restart."""
from harness import *


def read_modes(device):
    return [oct((device.root / path).stat().st_mode & 0o777) for path in ("Payroll", "Payroll/salaries", "Payroll/menu")]


def recreate_tree(cluster, colleague, reader):
    def write_tree():
        for name in ("salaries", "menu"):
            write_file(colleague.root / "Payroll" / name, os.urandom(8))
        cluster.wait_for_sync()

    write_tree()
    (reader.root / "Payroll").chmod(0o750)
    (reader.root / "Payroll/salaries").chmod(0o640)
    cluster.wait_for_sync()
    expected_modes = read_modes(reader)
    shutil.rmtree(colleague.root / "Payroll")
    cluster.wait_for_sync()
    check_equal("the directory exists after its delete", (reader.root / "Payroll").exists(), False)
    reader.stop_daemon()
    cluster.start_nodes()

    write_tree()

    check_equal("modes on the reader", read_modes(reader), expected_modes)
    # One by path and one by node, for the restricted directory and the restricted file.
    check_equal("template kinds", sorted(path.name[0] for path in (reader.root / ".flette").glob("access-v1/*")), ["d", "f", "n", "n"])


run_scenario(recreate_tree)
