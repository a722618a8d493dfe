"""Random operations in the mount give the result of a plain directory, or an error that changes nothing. Needs fuse3.

Usage: mount_model.py FIRST_SEED SEED_COUNT [ROUND_COUNT [BATCH_SIZE]]
In each round a program may keep a file open, then a colleague changes the folder or the laptop pins or frees a path, and then up to
three operations run in the mount without a pause. Every version has its own content. A save conflicts with a version that was never
on the laptop, that an open file hides, or that an earlier operation of the round has downloaded without reading it. It never conflicts with one that was read or
wholly written in the mount.
BATCH_SIZE seeds run interleaved, each in its own directory, and share the waits.
"""
import mmap
import random

from harness import *
from mount_harness import mount_folder

FIRST_SEED, SEED_COUNT = int(sys.argv[1]), int(sys.argv[2])
ROUND_COUNT = int(sys.argv[3]) if len(sys.argv) > 3 else 12
BATCH_SIZE = int(sys.argv[4]) if len(sys.argv) > 4 else 1


def describe_tree(root):
    """Maps each path to its mode and size, without opening a file."""
    return {str(path.relative_to(root)): (path.stat().st_mode, path.is_file() and path.stat().st_size) for path in root.rglob("*")}


def save_by_rename(path, content):
    path.with_suffix(".tmp").write_bytes(content)
    try:
        path.with_suffix(".tmp").rename(path)
    finally:
        path.with_suffix(".tmp").unlink(missing_ok=True)


def save_by_unlink(path, content):
    path.unlink()
    path.write_bytes(content)


def save_by_backup(path, content):
    path.rename(path.with_suffix(".tmp"))
    path.write_bytes(content)
    path.with_suffix(".tmp").unlink()


def save_without_truncation(path, content):
    with open(os.open(path, os.O_WRONLY), "wb") as file:
        file.write(content)
        file.truncate()


def write_through_mapping(path, content):
    with open(path, "a+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[:8] = content[:8]


def append_content(path, content):
    with open(path, "ab") as file:
        file.write(content)


def rename_over_empty_directory(source, target):
    target.mkdir()
    try:
        source.rename(target)
    except OSError:
        target.rmdir()
        raise


class Episode:
    """The generator methods yield whether the devices must sync before they continue. Each round yields four times."""

    def __init__(self, seed, cluster, laptop, desktop, mount_point):
        self.random = random.Random(seed)
        self.name = f"seed{seed}"
        self.laptop = laptop
        self.mount, self.remote, self.local = mount_point / self.name, desktop.root / self.name, laptop.root / self.name
        self.model = cluster.temporary_directory / self.name
        self.seen_contents, self.downloaded_contents, self.required_conflicts = set(), set(), set()
        self.unread_contents = set()
        self.open_path = self.open_content = None
        self.name_count = 0

    def create_content(self):
        return self.random.randbytes(self.random.randrange(16, 9000))

    def choose_path(self, is_directory, outside=None):
        paths = sorted(path.relative_to(self.model) for path in self.model.rglob("*") if path.is_dir() == is_directory)
        paths = [path for path in paths if outside is None or not path.is_relative_to(outside)]
        return self.random.choice(paths) if paths else None

    def choose_new_path(self, suffix, outside=None):
        self.name_count += 1
        return (self.choose_path(True, outside) or Path()) / f"n{self.name_count}{suffix}"

    def choose_change(self, preferred_path):
        """Returns a name, the path that it reads or replaces, and a function that applies the change below a root."""
        file = preferred_path if preferred_path and (self.model / preferred_path).is_file() else self.choose_path(False)
        directory, content = self.choose_path(True), self.create_content()
        new_file, new_directory = self.choose_new_path(".dwg"), self.choose_new_path("", directory)
        changes = [("create", new_file, lambda root: (root / new_file).write_bytes(content)),
                   ("mkdir", new_directory, lambda root: (root / new_directory).mkdir())]
        if file:
            changes += [
                ("read", file, lambda root: (root / file).read_bytes()),
                ("save in place", file, lambda root: (root / file).write_bytes(content)),
                ("save by rename", file, lambda root: save_by_rename(root / file, content)),
                ("save by unlink", file, lambda root: save_by_unlink(root / file, content)),
                ("save by backup", file, lambda root: save_by_backup(root / file, content)),
                ("save without truncation", file, lambda root: save_without_truncation(root / file, content)),
                ("append", file, lambda root: append_content(root / file, content)),
                ("map", file, lambda root: write_through_mapping(root / file, content)),
                ("chmod", file, lambda root: (root / file).chmod(0o755)),
                ("unlink", file, lambda root: (root / file).unlink()),
                (f"rename to {new_file}", file, lambda root: (root / file).rename(root / new_file))]
        if directory:
            changes += [
                (f"rename to {new_directory}", directory, lambda root: (root / directory).rename(root / new_directory)),
                (f"rename over {new_directory}", directory, lambda root: rename_over_empty_directory(root / directory, root / new_directory)),
                ("rmdir", directory, lambda root: (root / directory).rmdir())]
        return self.random.choice(changes)

    def sync_devices(self, is_needed=True):
        yield is_needed
        self.downloaded_contents.update(read_tree(self.local).values())

    def run_remote_step(self):
        action = self.random.choice(["colleague", "colleague", "free", "free", "pin"])
        if action == "colleague":
            name, path, apply_change = self.choose_change(self.open_path)
            if name not in ("rmdir", "map"):
                print(f"colleague: {name} {path}")
                apply_change(self.model)
                apply_change(self.remote)
        else:
            path = self.choose_path(self.random.random() < 0.5) if action == "pin" else self.random.choice([Path(), self.open_path])
            print(action, path)
            folder_path = f"{self.name}/{path or ''}".rstrip("/.")
            if action == "free":
                self.laptop.call_api("POST", "files/free", path=folder_path)
            elif self.laptop.run_command("pin", f"a/{folder_path}", check=False).returncode == 0 and path:
                check_equal("pinned files", (read_file(self.local / path), read_tree(self.local / path)),
                            (read_file(self.model / path), read_tree(self.model / path)))
        yield from self.sync_devices()

    def run_mount_step(self, is_paused):
        """Returns whether further operations may follow before the devices are compared."""
        name, path, apply_change = self.choose_change(self.open_path if self.random.random() < 0.6 else None)
        previous = read_file(self.model / path)
        is_hidden = path == self.open_path and previous != self.open_content
        is_unread = previous not in self.seen_contents and (previous in self.unread_contents or previous not in self.downloaded_contents)
        self.downloaded_contents.update(read_tree(self.local).values() if name.startswith("rename") else [])
        try:
            result = apply_change(self.mount)
        except OSError as error:
            print(f"mount: {name} {path}: {error.strerror}")
            is_refusable = is_paused or self.open_path is not None or (name == "rmdir" and any((self.model / path).iterdir()))
            check_equal("the refusal has a cause", is_refusable, True)
            return True
        print(f"mount: {name} {path}")
        if name == "unlink" and is_hidden:
            self.open_path = None
            return False  # A delete removes only the version that was visible.
        expected = apply_change(self.model)
        if name == "read":
            check_equal("content", result, expected)
        if name.startswith("save") and (is_unread or (is_hidden and previous not in self.seen_contents)):
            self.required_conflicts.add(previous)
        if is_unread and previous and name.startswith(("append", "chmod", "rename")):
            self.unread_contents.add(read_file(self.model / path) or previous)
        self.downloaded_contents.update([previous, *read_tree(self.local).values()])
        if name in ("read", "create", "map") or name.startswith("save") or (name in ("append", "chmod") and previous in self.seen_contents):
            self.seen_contents.add(read_file(self.model / path))
        if self.open_path and self.open_path.is_relative_to(path) and name != "read":
            return False
        return not name.startswith("save") or previous in self.seen_contents

    def check_devices(self):
        yield from self.sync_devices()
        copies = {path: content for path, content in read_tree(self.remote).items() if ".conflict-" in path}
        expected_tree = read_tree(self.model)
        conflicting = {*copies.values(), *(read_file(self.remote / path) for path in expected_tree)} - set(expected_tree.values())
        check_equal("conflicts with seen versions", len(conflicting & self.seen_contents), 0)
        # If an append was not captured before the overwrite, the conflict has the version without it.
        check_equal("missing conflicts", sum(not any(kept and content.startswith(kept) for kept in conflicting) for content in self.required_conflicts), 0)
        self.required_conflicts.clear()
        self.unread_contents.clear()
        for path in [conflict["path"] for conflict in self.laptop.call_api("GET", "conflicts")["conflicts"]]:
            if Path(path).is_relative_to(self.name):
                self.laptop.run_command("resolve", self.laptop.root / path, "--keep", self.laptop.root / path)
        yield from self.sync_devices(bool(copies))
        remote_tree = read_tree(self.remote)
        check_equal("differing files", sorted(path for path in {*remote_tree, *expected_tree} if remote_tree.get(path) != expected_tree.get(path)), [])
        check_equal("listing of the mount", sorted(describe_tree(self.mount).items() ^ describe_tree(self.remote).items()), [])
        check_equal("paths", sorted(describe_tree(self.remote).keys() ^ describe_tree(self.model).keys()), [])

    def run_round(self):
        with contextlib.ExitStack() as stack:
            self.open_path = self.choose_path(False) if self.random.random() < 0.5 else None
            if self.open_path:
                print("open", self.open_path)
                viewer = stack.enter_context(open(self.mount / self.open_path, "rb", buffering=0))
                self.open_content = viewer.readall()
                check_equal("content", self.open_content, read_file(self.model / self.open_path))
                self.seen_contents.add(self.open_content)
            yield from self.run_remote_step()
            if self.open_path:
                check_equal("size of the open file", os.fstat(viewer.fileno()).st_size, len(self.open_content))
                check_equal("content of the open file", os.pread(viewer.fileno(), 1 << 20, 0), self.open_content)
            is_paused = self.random.random() < 0.15
            if is_paused:
                yield False  # The other seeds' operations need a connection.
                self.laptop.call_api("POST", "pause")
                stack.callback(self.laptop.call_api, "POST", "resume")
            for _ in range(self.random.randint(1, 3)):
                if not self.run_mount_step(is_paused):
                    break
        if not is_paused:
            yield False
        yield from self.check_devices()

    def run_rounds(self):
        for directory in ("a", "a/b", "c", "c/d/e"):
            for index in range(3):
                write_file(self.model / directory / f"{index}.dwg", self.create_content())
        shutil.copytree(self.model, self.remote)
        yield from self.sync_devices()
        for index in range(ROUND_COUNT):
            print(f"{self.name}, round {index}", flush=True)
            yield from self.run_round()
        print(f"{self.name} has ended")


def run_batch(cluster, episodes):
    steps_by_name = {episode.name: episode.run_rounds() for episode in episodes}
    while steps_by_name:
        needs_sync = False
        for name, steps in list(steps_by_name.items()):
            failure_count = len(failed_checks)
            print(f"[{name}]")
            result = next(steps, None)
            needs_sync |= bool(result)
            if len(failed_checks) > failure_count:
                print(f"{name} has failed")
                result = None
            if result is None:
                steps_by_name.pop(name).close()
        if needs_sync:
            cluster.wait_for_sync()


def run_seeds(cluster, laptop, desktop):
    laptop.run_command("folder", "on-demand", "a")
    with mount_folder(laptop) as mount_point:
        seeds = range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
        for start in range(0, SEED_COUNT, BATCH_SIZE):
            run_batch(cluster, [Episode(seed, cluster, laptop, desktop, mount_point) for seed in seeds[start:start + BATCH_SIZE]])


os.umask(0o022)
run_scenario(run_seeds)
