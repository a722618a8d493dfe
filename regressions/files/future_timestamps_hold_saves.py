"""Ordinary saves of files whose modification time was in the future are acknowledged within 60 s."""
from harness import *

is_control = "control" in sys.argv[1:]
FILE_COUNT = 7
SAVE_INTERVAL_SECONDS = 15


def run_saves(cluster, laptop, desktop):
    # An archive from another time zone, or a device whose clock is ahead, gives these times.
    modified_seconds = time.time() + (-3600 if is_control else 3600)
    for index in range(FILE_COUNT):
        path = cluster.temporary_directory / f"sheet{index}.dwg"
        write_file(path, f"sheet {index}".encode())
        os.utime(path, (modified_seconds, modified_seconds))
        path.rename(desktop.root / path.name)
    cluster.wait_for_sync()
    time.sleep(5)

    save_times, delays = {}, {}

    def record_arrivals():
        for index, save_time in save_times.items():
            if index not in delays and read_file(desktop.root / f"sheet{index}.dwg") == f"edited sheet {index}".encode():
                delays[index] = round(time.monotonic() - save_time)
        return len(delays) == FILE_COUNT

    for index in range(FILE_COUNT):
        write_file(laptop.root / f"sheet{index}.dwg", f"edited sheet {index}".encode())
        save_times[index] = time.monotonic()
        # The first two saves are one "save all".
        wait_until(record_arrivals, 0.2 if index == 0 else SAVE_INTERVAL_SECONDS)
    wait_until(record_arrivals)
    print("delays in seconds:", delays)
    check_equal("saves that took over 65 s", [index for index in save_times if delays.get(index, 999) > VISIBILITY_TIMEOUT_SECONDS], [])


run_scenario(run_saves)
