"""A valid anchored ignore rule blocks nothing, also if one of its directories has the name of a working copy's root.

Promise: BR5, WC4. docs/working-copy.md: `.fletteignore` "adds rules in gitignore syntax".

Argument: optionally `--control`, which gives that directory another name.

Steps: the folder `a` has the directory `Archive/a/cache`, as `Tinghus` may have `Archive/Tinghus/cache`. A user ignores it with
`/Archive/a/cache/`. A colleague saves a new file.
Expected: the file arrives.
Got: the line "looks like an absolute path", and no device publishes a new file.
"""
from harness import *

DIRECTORY = "Archive/c" if "--control" in sys.argv[1:] else "Archive/a"


def save_after_rule(cluster, author, colleague):
    write_file(author.root / DIRECTORY / "cache/old.bin", b"old")
    cluster.wait_for_sync()
    write_file(author.root / ".fletteignore", f"/{DIRECTORY}/cache/\n".encode())
    if not wait_until(lambda: (colleague.root / ".fletteignore").exists()):
        raise RuntimeError("expected .fletteignore on the colleague's device")
    write_file(colleague.root / "plan.dwg", b"plan")
    if not check_equal("the new file arrives", wait_until(lambda: read_file(author.root / "plan.dwg") == b"plan"), True):
        print(colleague.run_command("status").stdout)


run_scenario(save_after_rule)
