"""`restore --output` must write each version of a conflict, also if an ordinary file has the name of its copy."""
from harness import *


def test_output(cluster, office, laptop):
    write_file(office.root / "D/plan.txt", b"base")
    cluster.wait_for_sync()
    laptop.run_command("pause")
    for device in (office, laptop):
        write_file(device.root / "D/plan.txt", device.name.encode())
    laptop.run_command("resume")
    cluster.wait_for_sync()

    laptop.run_command("pause")
    for device in (office, laptop):
        [conflict_copy] = device.root.glob("D/plan.conflict-*")
        conflict_copy.write_bytes(b"edited on " + device.name.encode())
    time.sleep(4)
    laptop.run_command("resume")
    cluster.wait_for_sync()
    time.sleep(2)
    output_directory = cluster.temporary_directory / "output"
    result = office.run_command("restore", "a/D", "--at", int(time.time() * 1000), "--output", output_directory, check=False)
    check_equal(f"exit code of the restore ({result.stdout}{result.stderr})", result.returncode, 0)
    check_equal("restored contents", sorted(read_tree(output_directory).values()), sorted(read_tree(office.root / "D").values()))


run_scenario(test_output)
