"""The save of a bundle with over 32 files counts as a choice in the conflict of one of them.

Promise: WC15, BR2, BR4.
Steps: a bundle has 40 images and `plan.txt`, which has a conflict between the office and the laptop. The office is
paused, and deletes its own version. The laptop copies the bundle, changes `plan.txt` in the copy, and renames that
into place. The office resumes.
Expected: only the laptop's save. Got: also the version that it replaced, and the one that the office deleted.
--control: the bundle has 4 images.
"""
from harness import *

IMAGE_COUNT = 4 if "--control" in sys.argv[1:] else 40


def test_large_bundle_save(cluster, office, laptop):
    for index in range(IMAGE_COUNT):
        write_file(office.root / f"Bundle/image{index}.png", b"image %d" % index)
    write_file(office.root / "Bundle/plan.txt", b"base")
    cluster.wait_for_sync()
    office.run_command("pause")
    write_file(office.root / "Bundle/plan.txt", b"office")
    write_file(laptop.root / "Bundle/plan.txt", b"laptop")
    time.sleep(2)
    office.run_command("resume")
    cluster.wait_for_sync()

    office.run_command("pause")
    (office.root / "Bundle/plan.txt").unlink()
    subprocess.run("cp -r Bundle new.tmp && printf 'second save' > new.tmp/plan.txt && mv Bundle old.tmp"
                   " && mv new.tmp Bundle && rm -r old.tmp", shell=True, cwd=laptop.root, check=True)
    time.sleep(4)
    laptop.run_command("wait", "--until", "acknowledged", "--timeout", 60)
    office.run_command("resume")
    cluster.wait_for_sync()

    for device in cluster.devices:
        check_equal(f"{device.name}: versions of plan.txt",
                    sorted(map(read_file, (device.root / "Bundle").glob("plan*"))), [b"second save"])


run_scenario(test_large_bundle_save)
