"""The part of a file that an interrupted copy of a working copy leaves does not replace the whole file.

Promise: CO4, CO18, RC7 ("a file that the copy lacks is downloaded").

Argument: optionally `--control`, with which the copy completes.

Steps: with the daemon stopped, `cp -a` copies `.flette` and a 4 MiB model to another disk. The write fails after 1 MiB,
as on a full disk. The daemon starts on the copy.
Expected: every device still has the whole model, at least as a conflict copy.
Got: the first MiB replaces the model on every device.
"""
from harness import *

MODEL = os.urandom(4 << 20)
LIMIT_BYTES = len(MODEL) if "--control" in sys.argv[1:] else 1 << 20


def interrupt_copy(cluster, laptop, desktop):
    write_file(desktop.root / "model.rvt", MODEL)
    cluster.wait_for_sync()
    laptop.stop_daemon()
    time.sleep(3)
    original = laptop.root.rename(cluster.temporary_directory / "original")
    laptop.root.mkdir()
    subprocess.run(["cp", "-a", original / ".flette", laptop.root], check=True)
    time.sleep(0.1)
    subprocess.run(["prlimit", "--core=0", f"--fsize={LIMIT_BYTES}", "cp", "-a", original / "model.rvt", laptop.root], check=False)
    if (laptop.root / "model.rvt").stat().st_size != LIMIT_BYTES:
        raise RuntimeError(f"expected a copy of {LIMIT_BYTES} bytes")
    cluster.start_nodes()
    cluster.wait_for_sync()
    for device in (laptop, desktop):
        tree = read_tree(device.root)
        sizes = {path: len(content) for path, content in tree.items()}
        check_equal(f"{device.name} has the whole model among {sizes}", MODEL in tree.values(), True)


run_scenario(interrupt_copy)
