"""Runs the shell commands of CASES on three paused devices, resumes them in order, and checks each device's files.

The arguments name the cases; without any, all run. A case whose name starts with `conflict` begins with a conflict of
D/plan.txt, in which the first two devices have saved their own names.
"""
from harness import *

EDIT = "printf edited >D/plan.txt"
RESTRICT = "chmod 600 D/plan.txt"
CAPTURE_SECONDS = 3.5

# name: (the commands of each device, the expected "path content mode" of each file)
CASES = {
    "chmod_and_extension_against_edit": (
        ([RESTRICT, "mv D/plan.txt D/plan.md"], [EDIT], []), ["D/plan.md base 600", "D/plan.txt edited 600"]),
    "chmod_and_extension_against_extension": (
        ([RESTRICT, "mv D/plan.txt D/plan.md"], ["mv D/plan.txt D/plan.rst"], []),
        ["D/plan.md base 600", "D/plan.rst base 600"]),
    "chmod_against_edit_and_extension": (
        ([EDIT], [RESTRICT], ["mv D/plan.txt D/plan.md"]), ["D/plan.md base 600", "D/plan.txt edited 600"]),
    "chmod_against_extension_and_directory_rename": (
        (["mv D E"], [RESTRICT], ["mv D/plan.txt D/plan.md"]), ["E/plan.md base 600"]),
    "two_deletes_against_directory_rename": ((["rm -r D"], ["mv D E"], ["rm D/plan.txt"]), []),
    "conflict_copy_chmod_between_saves": (
        ([], ["printf first >D/plan.txt", "chmod 600 D/plan.conflict-*", EDIT], []),
        ["D/plan.txt d000 600", "D/plan.txt edited 600"]),
}


def list_files(root):
    """Returns "path content mode" for each file below `root`. A conflict copy has the path of its main file."""
    return sorted(f"{path.partition('.')[0]}{Path(path).suffix} {content.decode()} {(root / path).stat().st_mode & 0o777:o}"
                  for path, content in read_tree(root).items())


def test_races(cluster, *devices):
    names = sys.argv[1:] or list(CASES)
    for name in names:
        write_file(devices[0].root / name / "D/plan.txt", b"base")
    cluster.wait_for_sync()
    devices[1].run_command("pause")
    for name in names:
        if name.startswith("conflict"):
            for device in devices[:2]:
                write_file(device.root / name / "D/plan.txt", device.name.encode())
    devices[1].run_command("resume")
    cluster.wait_for_sync()

    for device in devices:
        device.run_command("pause")
    for step in range(max(len(commands) for name in names for commands in CASES[name][0])):
        for name in names:
            for device, commands in zip(devices, CASES[name][0]):
                if step < len(commands):
                    subprocess.run(commands[step], shell=True, check=True, cwd=device.root / name)
        time.sleep(CAPTURE_SECONDS)
    for device in devices:
        device.run_command("resume")
        check_equal(f"exit code of the wait on {device.name}", device.wait_for_state("acknowledged"), 0)
    cluster.wait_for_sync()
    time.sleep(CAPTURE_SECONDS)
    cluster.wait_for_sync()
    for name in names:
        for device in devices:
            check_equal(f"{name} on {device.name}", list_files(device.root / name), CASES[name][1])


run_scenario(test_races, device_count=3)
