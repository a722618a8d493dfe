"""A move to a blocked or ignored path inside the folder deletes nothing on other devices."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_moves(cluster, laptop, desktop):
    # An archive with Latin-1 names leaves a directory whose name is not valid UTF-8.
    subdirectory = laptop.root / ("Maling" if is_control else os.fsdecode(b"M\xe5ling")) / "2027"
    subdirectory.mkdir(parents=True)
    write_file(laptop.root / "survey.pdf", b"survey")
    write_file(laptop.second_root / ".fletteignore", b"Render/cache/\n")
    write_file(laptop.second_root / "Visuals" / "cache" / "frame.exr", b"frame")
    time.sleep(15)
    if not wait_until(lambda: read_file(desktop.root / "survey.pdf") and read_file(desktop.second_root / "Visuals" / "cache" / "frame.exr")):
        raise RuntimeError("the initial files did not reach the desktop")

    (laptop.root / "survey.pdf").rename(subdirectory / "survey.pdf")
    (laptop.second_root / "Visuals").rename(laptop.second_root / ("Images" if is_control else "Render"))
    time.sleep(15)
    check_equal("the file that moved below a blocked directory is on the desktop", b"survey" in read_tree(desktop.root).values(), True)
    check_equal("the file that a rule matches after its parent's rename is on the desktop", b"frame" in read_tree(desktop.second_root).values(), True)


run_scenario(run_moves)
