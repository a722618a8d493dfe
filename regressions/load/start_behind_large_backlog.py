"""In a folder of 133,000 files, a rebuilding and a new device each show a colleague's saves within 60 s of their acknowledgement.

Argument `slow` limits each connection of that device to 8 KiB/s meanwhile, so that its backlog needs minutes.
"""
import glob

from harness import *

counts = [int(argument) for argument in sys.argv[1:] if argument.isdigit()]
FILE_COUNT, DEADLINE_SECONDS, SAVE_INTERVAL_SECONDS, ROUND_COUNT = counts[0] if counts else 133000, 60, 10, 6
IS_SLOW, violations = "slow" in sys.argv[1:], []
get_path = lambda index: f"projects/{index // 5000}/{index // 100}/{index}.txt"


def save_files(colleague, label, index):
    """Creates one file and edits the file `index`. Returns (path, content, acknowledgement time) for both."""
    paths = [f"notes/{label}.txt", get_path(index)]
    for path in paths:
        colleague.write_file(path, label.encode())
    assert colleague.wait_for_state("acknowledged", 120)
    return [(path, label.encode(), get_time()) for path in paths]


def has_content(device, path, content):
    """Also accepts an incoming copy, which a rebuild puts beside a file that it has yet to match."""
    copy_paths = glob.glob(f"{device.root}/{path.removesuffix('.txt')}.incoming-*")
    return device.read_file(path) == content or any(read_file(copy_path) == content for copy_path in copy_paths)


def measure_delays(cluster, colleague, device, first_index):
    """Starts `device` after round 0 of the saves, and logs each save's delay until it is in the working copy."""
    saves = save_files(colleague, f"{device.name}-0", first_index)
    pending = list(saves)
    if IS_SLOW:
        cluster.set_link_mode("slow", [device.name], cluster.servers, "rate:8192")
    device.start_daemon()
    start_time, round_index = get_time(), 1
    while (pending or round_index < ROUND_COUNT) and get_time() - start_time < 130:
        if round_index < ROUND_COUNT and get_time() - start_time > round_index * SAVE_INTERVAL_SECONDS:
            new_saves = save_files(colleague, f"{device.name}-{round_index}", first_index - round_index * (FILE_COUNT // 7))
            saves, pending = saves + new_saves, pending + new_saves
            round_index += 1
        for save in [save for save in pending if has_content(device, save[0], save[1])]:
            pending.remove(save)
            message = f"{device.name} has {save[1].decode()} at {save[0]} after {get_time() - save[2]:.1f} s"
            log_message(message)
            if get_time() - save[2] > DEADLINE_SECONDS:
                violations.append(message)
        time.sleep(0.1)
    violations.extend(f"{device.name} lacks {save[0]}" for save in pending)
    cluster.clear_link_mode("slow")
    assert device.wait_for_state("synced", 400)
    log_message(f"{device.name} is synced")
    differing_paths = set(list_files(device.root)) ^ set(list_files(colleague.root))
    violations.extend(f"only one of {device.name} and {colleague.name} has {path}" for path in sorted(differing_paths))
    violations.extend(f"{device.name} has other bytes at {path}" for path, content, _ in saves if device.read_file(path) != content)


with Cluster("large-backlog", 19700, server_count=10, device_count=3, use_proxy=IS_SLOW) as cluster:
    colleague, rebuilding_device, new_device = cluster.devices
    assert start_nodes(cluster.servers + [colleague, rebuilding_device])
    for index in range(FILE_COUNT):
        os.makedirs(os.path.dirname(f"{colleague.root}/{get_path(index)}"), exist_ok=True)
        with open(f"{colleague.root}/{get_path(index)}", "wb") as stream:
            stream.write(b"original %d" % index)
    assert colleague.wait_for_state("acknowledged", 400) and rebuilding_device.wait_for_state("synced", 400)
    time.sleep(5)
    rebuilding_device.stop_daemon(signal.SIGTERM)
    for index_path in glob.glob(f"{rebuilding_device.home}/state/folder-*"):
        os.remove(index_path)
    measure_delays(cluster, colleague, rebuilding_device, FILE_COUNT - 1)
    measure_delays(cluster, colleague, new_device, FILE_COUNT - 2)
    exit_with_result(violations + cluster.list_exited_nodes())
