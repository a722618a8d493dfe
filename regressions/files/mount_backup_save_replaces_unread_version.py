"""A save in the mount that renames a file away, or writes it without truncation, must not replace an unread version. Needs fuse3, vim and rsync.

Promise: BR3, and docs/on-demand.md: overwriting a file that you never fetched is a conflict, also "if a program first
opens or deletes it without reading it".
Steps: in the laptop's mount, each tool overwrites a colleague's file that the laptop has never fetched. Vim (`:w! NAME`) and
Word's sequence rename that file to a backup, which they delete afterwards. `rsync --inplace` and `dd conv=notrunc`
write from offset 0 without O_TRUNC.
Expected: each file is a conflict with both contents, as after `cp`.
Got: no conflict, and the colleague's content is in no working copy.
Control (--control): the same commands run in the laptop's working copy, where the files are absent.
"""
from harness import *
from mount_harness import mount_folder

IS_CONTROL = sys.argv[1:] == ["--control"]
COMMANDS_BY_NAME = {
    "vim.txt": "vim -es -u NONE -N -c 'set backupskip=' -c 'w! {name}' -c q {source}",
    "word.docx": "cp {source} new.tmp; mv {name} old.tmp; mv new.tmp {name}; rm -f old.tmp",
    "rsync.txt": "rsync --inplace {source} {name}",
    "dd.txt": "dd if={source} of={name} conv=notrunc status=none",
}


def test_save_over_absent_file(cluster, laptop, desktop):
    laptop.run_command("folder", "on-demand", "a")
    for name in COMMANDS_BY_NAME:
        write_file(desktop.root / name, f"colleague's {name}\n".encode())
    cluster.wait_for_sync()
    with mount_folder(laptop) as mount:
        for name, command in COMMANDS_BY_NAME.items():
            source = cluster.temporary_directory / name
            write_file(source, f"saved on the laptop: {name}\n".encode())
            subprocess.run(command.format(name=name, source=source), shell=True,
                           cwd=laptop.root if IS_CONTROL else mount, check=True)
        cluster.wait_for_sync()
    check_equal("conflicts", desktop.list_conflict_paths(), sorted(COMMANDS_BY_NAME))
    contents = read_tree(desktop.root).values()
    for name in COMMANDS_BY_NAME:
        check_equal(f"the colleague's {name} is in the working copy", f"colleague's {name}\n".encode() in contents, True)
        check_equal(f"the laptop's {name} is in the working copy", f"saved on the laptop: {name}\n".encode() in contents, True)


run_scenario(test_save_over_absent_file)
