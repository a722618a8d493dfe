"""A tool that opens, renames or deletes a file in the mount before it writes it must not replace a version that nobody has read. Needs fuse3.

Promise: BR3, and docs/on-demand.md: overwriting a file that you never fetched is a conflict.
Steps: rsync, tar, install, dd and the saves of Vim and Word each overwrite a file that the laptop has never fetched, one that it has read, and one that it
has read and evicted. An editor also saves a file in place and one by a rename, while it has the version before a colleague's open.
Expected: only the versions that were not read stay, as conflicts.
"""
from harness import *
from mount_harness import mount_folder

COMMANDS_BY_TOOL = {"rsync": "rsync {source} {name}", "tar": "tar -cf - -C {directory} {name} | tar -xf -",
                    "install": "install -m 644 {source} {name}", "dd": "truncate -s 0 {name}; dd if={source} of={name} conv=notrunc status=none",
                    "inplace": "rsync --inplace {source} {name}", "notrunc": "dd if={source} of={name} conv=notrunc status=none",
                    "touch": "touch {name} && cp {source} {name}",
                    "backup": "mv {name} {name}~ && cp {source} {name} && rm {name}~",
                    "word": "cp {source} new.tmp && mv {name} old.tmp && mv new.tmp {name} && rm old.tmp"}


def test_tools(cluster, laptop, desktop):
    laptop.run_command("folder", "on-demand", "a")
    commands_by_name = {f"{tool}-{state}": command for tool, command in COMMANDS_BY_TOOL.items() for state in ("absent", "read", "evicted")}
    names = [*commands_by_name, "open-in-place", "open-rename", "open-backup"]
    directory = cluster.temporary_directory / "sources"
    for name in names:
        write_file(desktop.root / name, f"old {name}".encode())
        write_file(directory / name, f"saved {name}".encode())
    cluster.wait_for_sync()
    with mount_folder(laptop) as mount, open(mount / "open-in-place", "rb"), open(mount / "open-rename", "rb"), open(mount / "open-backup", "rb"):
        for name in names:
            if name.startswith("open"):
                write_file(desktop.root / name, f"hidden {name}".encode())
            elif not name.endswith("absent"):
                read_file(mount / name)
            if name.endswith("evicted"):
                laptop.run_command("free", f"a/{name}")
        cluster.wait_for_sync()
        commands_by_name |= {"open-in-place": "cp {source} {name}", "open-rename": "cp {source} a.tmp && mv a.tmp {name}",
                             "open-backup": "cp {source} a.tmp && mv {name} b.tmp && mv a.tmp {name} && rm b.tmp"}
        for name, command in commands_by_name.items():
            subprocess.run(command.format(name=name, source=directory / name, directory=directory), shell=True, cwd=mount, check=True)
        check_equal("remaining backups", list(mount.glob("*.tmp")), [])
    cluster.wait_for_sync()
    conflict_names = sorted(name for name in names if name.endswith("absent") or name.startswith("open"))
    check_equal("conflicts", desktop.list_conflict_paths(), conflict_names)
    check_equal("contents", sorted(content.decode() for content in read_tree(desktop.root).values()),
                sorted([f"saved {name}" for name in names] + [f"{'hidden' if name.startswith('open') else 'old'} {name}" for name in conflict_names]))


run_scenario(test_tools)
