"""A restore must not overwrite a moved file whose former name it skips.

Rule: a restore removes a moved file only after its former name is restored.
Steps: `rm -r Current; mv Next Current`. A new Next gets a new plan.dwg. A colleague restores the earlier time.
Expected: the former Next/plan.dwg, which existed at that time and at the request, is still in the working copy.
Got: Current/plan.dwg is overwritten and Next/plan.dwg is skipped, so that version is in no working copy.
Control (--control): the new Next gets a file with another name.
"""
from harness import *

IS_CONTROL = sys.argv[1:] == ["--control"]


def test_restore_with_taken_source(cluster, office, colleague):
    write_file(colleague.root / "Current/plan.dwg", b"revision A")
    write_file(colleague.root / "Next/plan.dwg", b"revision B")
    cluster.wait_for_sync()
    time.sleep(1)
    time_millis = int(time.time() * 1000)
    time.sleep(1)
    shutil.rmtree(colleague.root / "Current")
    os.rename(colleague.root / "Next", colleague.root / "Current")
    time.sleep(2)
    cluster.wait_for_sync()
    write_file(colleague.root / "Next" / ("section.dwg" if IS_CONTROL else "plan.dwg"), b"revision C")
    cluster.wait_for_sync()
    print(office.run_command("restore", "a", "--at", time_millis, check=False).stdout)
    cluster.wait_for_sync()
    for device in cluster.devices:
        tree = read_tree(device.root)
        check_equal(f"revision B is in {tree} on {device.name}", b"revision B" in tree.values(), True)


run_scenario(test_restore_with_taken_source)
