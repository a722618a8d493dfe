"""An edit that removes a rule publishes its files, also if it adds an unrelated rule.

Promise: WC6. docs/working-copy.md, .fletteignore: if someone edits a rule away, the files that it covered are published.
Steps: `/Deliverables/` is ignored. One edit removes that rule and adds `/Scratch/*`. Nothing is renamed or deleted.
Expected: the colleague gets Deliverables/plan.pdf.
Got: it is withheld on every device that has such files, and every `wait` exits with 0.
Control: the new rule is `/Scratch/`.
"""
import sys
from harness import *

NEW_RULE = b"/Scratch/\n" if sys.argv[-1] == "control" else b"/Scratch/*\n"


def test_replaced_rule(cluster, owner, colleague):
    write_file(owner.root / ".fletteignore", b"/Deliverables/\n")
    cluster.wait_for_sync()
    write_file(owner.root / "Deliverables/plan.pdf", b"plan")
    cluster.wait_for_sync()
    write_file(owner.root / ".fletteignore", NEW_RULE)
    cluster.wait_for_sync()
    wait_until(lambda: read_file(colleague.root / "Deliverables/plan.pdf") is not None, 20)
    check_equal("files on the colleague's device", read_tree(colleague.root),
                {".fletteignore": NEW_RULE, "Deliverables/plan.pdf": b"plan"})


run_scenario(test_replaced_rule)
