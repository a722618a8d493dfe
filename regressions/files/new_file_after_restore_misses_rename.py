"""After a restored home, new files and edits follow a colleague's rename of their directory. Usage: SCRIPT [--control]

Promise: WC21 (a concurrent edit or new file follows its directory's rename), RC14, CO4 (no restored backup changes the tree).
Steps: the laptop's home is backed up, and its daemon runs again. A colleague renames Draft to Final, and later to Issued, in each of
20 projects. The home is restored. Before its daemon starts, its user edits Draft/plan.dwg in half of the projects, and creates
Draft/new.dwg in the others.
Expected: each project has only Issued, with these changes. Got: Draft returns on both devices with the new file, or with the edited
file, which Issued then lacks. The edits depend on timing.
Control: the laptop stays stopped from the backup on, and its home is not restored.
"""
from harness import *

PROJECT_COUNT = 20
is_control = bool({"control", "--control"} & set(sys.argv[1:]))


def test_changes_after_restore(cluster, laptop, desktop):
    changed_names = {f"p{index:02}": ("plan.dwg", "new.dwg")[index % 2] for index in range(PROJECT_COUNT)}
    for project in changed_names:
        for name in ("plan.dwg", "section.dwg"):
            write_file(desktop.root / project / "Draft" / name, f"{project} {name}".encode())
    cluster.wait_for_sync(120)
    time.sleep(2)
    laptop.stop_daemon()
    backup = cluster.temporary_directory / "backup"
    if not is_control:
        subprocess.run(["cp", "-a", laptop.home, backup], check=True)
        cluster.start_nodes()
    for source, target in (("Draft", "Final"), ("Final", "Issued")):
        for project in changed_names:
            (desktop.root / project / source).rename(desktop.root / project / target)
        desktop.run_command("wait", "--until", "acknowledged", "--timeout", 120)
    if not is_control:
        cluster.wait_for_sync(120)
        laptop.stop_daemon()
        shutil.rmtree(laptop.home)
        backup.rename(laptop.home)
    time.sleep(3)
    for project, name in changed_names.items():
        write_file(laptop.root / project / "Draft" / name, f"{project} {name} from the laptop".encode())
    cluster.start_nodes()
    cluster.wait_for_sync(120)
    for device in cluster.devices:
        for name in ("plan.dwg", "new.dwg"):
            misplaced_paths = [path for path in read_tree(device.root) if path.endswith(name) and "/Issued/" not in path]
            check_equal(f"{device.name}: {name} outside Issued", misplaced_paths, [])
        check_equal(f"{device.name}: conflicts", device.list_conflict_paths(), [])


run_scenario(test_changes_after_restore)
