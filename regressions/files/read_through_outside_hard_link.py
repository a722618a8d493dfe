"""An editor's reload and a backup's read through a hard link outside the folder leave the same evidence.

Only the first makes the next save a plain edit. Both must keep the colleague's version, as a conflict.
"""
from harness import *


def compare_histories(cluster, author, colleague):
    for is_reloaded in (True, False):
        name = f"facade-{is_reloaded}.psd"
        document = author.root / name
        write_file(document, b"first")
        cluster.wait_for_sync()
        read_file(colleague.root / name)
        write_file(colleague.root / name, b"colleague's edit")
        cluster.wait_for_sync()
        time.sleep(2)

        link = author.root.parent / name
        link.hardlink_to(document)
        if is_reloaded:
            read_file(link)
        else:
            subprocess.run(["cat", link], check=True, capture_output=True)
        time.sleep(2)
        write_file(document, b"author's edit")
        cluster.wait_for_sync()
        check_equal(f"conflict at {name}", name in author.list_conflict_paths(), True)


run_scenario(compare_histories)
