"""`restore --at` must include a version that was live at that time, also if a laptop had changed the file offline before."""
from harness import *

IS_CONTROL = sys.argv[1:] == ["control"]
NAMES = ["edited.dwg", "deleted.dwg"]


def test_restore_time(cluster, office, laptop):
    def save_in_office(content):
        for name in NAMES:
            write_file(office.root / "Site" / name, content + b" of " + name.encode())
        office.run_command("wait", "--until", "acknowledged")

    for name in NAMES:
        write_file(office.root / "Site" / name, b"first version of " + name.encode())
    cluster.wait_for_sync()
    laptop.run_command("pause")
    write_file(laptop.root / "Site/edited.dwg", b"laptop edit")
    (laptop.root / "Site/deleted.dwg").unlink()
    time.sleep(4)
    save_in_office(b"office work")
    office_tree = read_tree(office.root / "Site")
    time.sleep(1)
    restore_millis = int(time.time() * 1000)
    time.sleep(1)
    # The trigger: the laptop returns only after the office's versions are replaced.
    if IS_CONTROL:
        laptop.run_command("resume")
        cluster.wait_for_sync()
    save_in_office(b"damaged content")
    laptop.run_command("resume")
    cluster.wait_for_sync()

    output_directory = cluster.temporary_directory / "output"
    office.run_command("restore", "a/Site", "--at", restore_millis, "--output", output_directory)
    print("output:", read_tree(output_directory))
    check_equal("office versions of that time that --output lacks",
                set(office_tree.values()) - set(read_tree(output_directory).values()), set())
    result = office.run_command("restore", "a/Site", "--at", restore_millis, "--remove-new", check=False)
    cluster.wait_for_sync()
    print(result.returncode, result.stdout, result.stderr, read_tree(office.root))
    check_equal("office versions of that time that the folder lacks after --remove-new",
                set(office_tree.values()) - set(read_tree(office.root).values()), set())


run_scenario(test_restore_time)
