"""A file from a withheld directory stays on its device after a rename, also if it was just saved or has a hard link.

Promise: CO5, WC6. docs/working-copy.md, .fletteignore: "A withheld path still counts as ignored, also after a rename", and
"An entry that is moved out of a withheld directory stays withheld".

Arguments: `save` (default) or `link`; then optionally `control`, which omits the save and the link.

Steps: the rule `Payroll*` covers `Payroll/`. A colleague deletes .fletteignore, so the directory is withheld.
  save: an application saves Payroll/march.ods through a temporary file.
  link: Payroll/march.ods has a second name outside the folder, as after `cp -al`.
The user then runs `mv Payroll/march.ods "Payroll march.ods"`, a name that the lost rule covers too.
Expected: nothing is published. With `link`, a synced file that has a second name in Payroll/ can still be renamed.
"""
from harness import *

is_control = "control" in sys.argv[1:]
uses_link = "link" in sys.argv[1:]


def move_withheld_file(cluster, owner, colleague):
    document = owner.root / "Payroll/march.ods"
    write_file(colleague.root / ".fletteignore", b"Payroll*\n")
    cluster.wait_for_sync()
    write_file(document, b"private")
    if uses_link and not is_control:
        os.link(document, cluster.temporary_directory / "snapshot.ods")
    cluster.wait_for_sync()
    (colleague.root / ".fletteignore").unlink()
    cluster.wait_for_sync()
    if not wait_until(lambda: owner.get_status()["blocked_count"] == 1):
        raise RuntimeError(f"expected 1 withheld path: {owner.get_status()}")
    time.sleep(1)
    if not uses_link and not is_control:
        write_file(owner.root / "Payroll/save.tmp", b"private, revised")
        (owner.root / "Payroll/save.tmp").rename(document)
    time.sleep(1)
    document.rename(owner.root / "Payroll march.ods")
    time.sleep(3)
    cluster.wait_for_sync()
    check_equal("files on the colleague's device", read_tree(colleague.root), {})
    if uses_link:
        write_file(owner.root / "plan.dwg", b"public")
        cluster.wait_for_sync()
        os.link(owner.root / "plan.dwg", owner.root / "Payroll/plan.dwg")
        time.sleep(2)
        (owner.root / "plan.dwg").rename(owner.root / "site.dwg")
        cluster.wait_for_sync()
        check_equal("files after the rename of a synced link", read_tree(colleague.root), {"site.dwg": b"public"})


run_scenario(move_withheld_file)
