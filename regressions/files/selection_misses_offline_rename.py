"""A selection follows a rename that is published after the join, also if its author made it offline before the join."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_join(cluster, writer, joiner):
    joiner.run_command("folder", "leave", "a")
    write_file(writer.root / "Draft" / "plan.dwg", b"plan")
    write_file(writer.root / "Other" / "site.dwg", b"site")
    cluster.wait_for_sync()
    writer.run_command("pause")
    if not is_control:
        (writer.root / "Draft").rename(writer.root / "Final")
    time.sleep(5)
    root = cluster.temporary_directory / "joined"
    joiner.run_command("folder", "join", "a", root, "--include", "Draft")
    joiner.run_command("wait", "--until", "synced", "--timeout", 60)
    check_equal("the working copy after the join", read_tree(root), {"Draft/plan.dwg": b"plan"})
    if is_control:
        (writer.root / "Draft").rename(writer.root / "Final")

    joiner.stop_daemon()
    writer.run_command("resume")
    writer.run_command("wait", "--until", "acknowledged", "--timeout", 60)
    time.sleep(3)
    cluster.start_nodes()
    cluster.wait_for_sync()
    selection = json.loads(joiner.run_command("folder", "selection", "list", "a", "--json").stdout)
    check_equal("included paths", selection["include"], ["Final"])
    check_equal("the working copy", read_tree(root), {"Final/plan.dwg": b"plan"})


run_scenario(run_join)
