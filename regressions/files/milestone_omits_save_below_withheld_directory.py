"""A milestone silently lacks a colleague's save that no rule ignores. Usage: SCRIPT [control]

Promise (MI2, docs/milestones.md): a milestone has "all that others had saved before the command", or the command fails.
Steps: .fletteignore has `Render/`, and d000 has a local Project/Render/draft.png. .fletteignore is deleted, so d000 withholds its
directory. d001 saves Project/Render/final.png, which is acknowledged. d000 creates a milestone of the whole folder, and d001 restores it.
Expected: the command fails, or the milestone has final.png.
Got: exit code 0 and no warning, and the milestone lacks final.png.
Control: d000 has no local Project/Render.
"""
import sys

from harness import check_equal, read_tree, run_scenario, write_file


def create_milestone(cluster, author, colleague):
    write_file(author.root / ".fletteignore", b"Render/\n")
    write_file(author.root / "Project/plan.dwg", b"plan")
    cluster.wait_for_sync()
    if sys.argv[-1] != "control":
        write_file(author.root / "Project/Render/draft.png", b"draft")
    cluster.wait_for_sync()
    (author.root / ".fletteignore").unlink()
    cluster.wait_for_sync()
    write_file(colleague.root / "Project/Render/final.png", b"final")
    cluster.wait_for_sync()

    result = author.run_command("milestone", "create", "a", "Delivery", "--keep", "10y", check=False)
    print(f"exit code {result.returncode}\n{result.stdout}{result.stderr}")
    if result.returncode != 0:
        check_equal("the refusal names the withheld directory", "Project/Render" in result.stderr, True)
        return
    output_directory = cluster.temporary_directory / "delivery"
    colleague.run_command("restore", "a", "--milestone", "Delivery", "--output", output_directory)
    check_equal("files of the milestone", read_tree(output_directory), {"Project/Render/final.png": b"final", "Project/plan.dwg": b"plan"})


run_scenario(create_milestone)
