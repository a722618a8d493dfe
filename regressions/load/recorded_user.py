"""One device's user, who records each action and each observation. record_checker.py describes the events.

A file's name has its document's ID, and its first line has its version's. A save or delete swaps the file out
atomically and then reads it, so the record has exactly the version that the user had seen.
"""
import ctypes, itertools, json, os, random, re, threading, time
from harness import get_time, list_files

HEADER_BYTES, MEDIAN_BYTES, MAX_BYTES = 64, 220_000, 32 << 20
RENAME_NOREPLACE, RENAME_EXCHANGE, AT_FDCWD = 1, 2, -100
SHARED_BYTES = random.Random(0).randbytes(MAX_BYTES)
LIBC = ctypes.CDLL(None, use_errno=True)
ID_COUNTER = itertools.count(1)


class Record:
    def __init__(self, path):
        self.stream, self.lock = open(path, "w", buffering=1), threading.Lock()

    def add_event(self, kind, **fields):
        with self.lock:
            self.stream.write(json.dumps({"kind": kind, "end": get_time(), **fields}) + "\n")


def rename_path(source, target, flags):
    if LIBC.renameat2(AT_FDCWD, source.encode(), AT_FDCWD, target.encode(), flags):
        raise OSError(ctypes.get_errno(), "renameat2 failed", target)


def generate_content(version, size):
    """A large file shares its second half with others, so that its save reuses stored chunks."""
    unique_size = size // 2 if size > 2 << 20 else size
    return f"{version} {size}".ljust(HEADER_BYTES).encode() + random.Random(version).randbytes(unique_size) + SHARED_BYTES[:size - unique_size]


def parse_version(content):
    return content[:HEADER_BYTES].decode(errors="replace").partition(" ")[0]


def identify_file(path):
    """Returns the version in the file, with the prefix ! unless all bytes are right."""
    with open(path, "rb") as stream:
        content = stream.read()
    version = parse_version(content)
    return version if len(content) >= HEADER_BYTES and content == generate_content(version, len(content) - HEADER_BYTES) else "!" + version


def get_document(path):
    return re.match(r"[^-.]*", os.path.basename(path))[0]


def read_tree(root, cache):
    files = {}
    for path in list_files(root):
        if not path.endswith((".fletteignore", ".dwl")):
            stat = os.stat(f"{root}/{path}")
            key = (get_document(path), stat.st_ino, stat.st_mtime_ns, stat.st_size)
            if cache.get(key, "!").startswith("!"):
                cache[key] = identify_file(f"{root}/{path}")
            files[path] = cache[key]
    return files


class User:
    """Documents `s*` keep their paths and are created again. `m*` are renamed. `r*` are resolved."""

    def __init__(self, device, record, seed, is_on_demand):
        self.device, self.record, self.is_on_demand = device, record, is_on_demand
        self.random, self.lock, self.cache = random.Random(f"{seed} {device.name}"), threading.RLock(), {}
        self.staged_path, self.files, self.incarnation = f"{device.home}/staged", {}, 0
        self.acknowledged_time, self.change_times, self.rename_times = 0, {}, {}

    def add_event(self, kind, start, **fields):
        self.record.add_event(kind, start=start, device=self.device.name, **fields)

    def record_listing(self, kind, start, **fields):
        """Repeats the listing until two agree, since a concurrent rename can hide a file from one."""
        with self.lock:
            previous, listing_start = None, get_time()
            while True:
                try:
                    files = read_tree(self.device.root, self.cache)
                except (FileNotFoundError, NotADirectoryError):
                    continue
                if files == previous:
                    break
                previous = files
            self.add_event(kind, start, listing_start=listing_start, is_partial=self.is_on_demand, **fields,
                           added={path: version for path, version in files.items() if self.files.get(path) != version},
                           removed=[path for path in self.files if path not in files])
            self.files = files

    def observe_state(self, state, timeout):
        start, incarnation = get_time(), self.incarnation
        is_reached = self.device.wait_for_state(state, timeout)
        with self.lock:
            if is_reached and incarnation == self.incarnation:
                if state == "synced":
                    self.record_listing("synced", start)
                self.acknowledged_time = max(start, self.acknowledged_time)
                self.add_event("acknowledged", start)
        return is_reached

    def stage_version(self, document, size=None):
        size = size or min(MAX_BYTES, int(MEDIAN_BYTES * self.random.lognormvariate(0, 2)))
        version = f"{document}:{next(ID_COUNTER)}"
        with open(self.staged_path, "wb") as stream:
            stream.write(generate_content(version, size))
        os.chmod(self.staged_path, 0o644)
        return version, size + HEADER_BYTES

    def create_file(self, path, size=None):
        with self.lock:
            version, size = self.stage_version(get_document(path), size)
            start = get_time()
            rename_path(self.staged_path, f"{self.device.root}/{path}", RENAME_NOREPLACE)
            self.change_times[get_document(path)] = get_time()
            self.add_event("save", start, path=path, version=version, size=size, replaced=[])

    def list_versions(self, directory, document=None):
        root, versions = f"{self.device.root}/{directory}", set()
        for path in list_files(root):
            if document in (None, get_document(path)) and ".incoming-" not in path and ".dat" in path:
                try:
                    with open(f"{root}/{path}", "rb") as stream:
                        versions.add(parse_version(stream.read(HEADER_BYTES)))
                except FileNotFoundError:
                    pass
        return versions

    def save_file(self, path):
        version, size = self.stage_version(get_document(path))
        start, target = get_time(), f"{self.device.root}/{path}"
        if self.random.random() < 0.3:
            with open(target, "r+b") as stream, open(self.staged_path, "rb") as source:
                replaced = parse_version(stream.read(HEADER_BYTES))
                stream.seek(0)
                stream.write(source.read())
                stream.truncate()
        else:
            os.chmod(self.staged_path, os.stat(target).st_mode)
            rename_path(self.staged_path, target, RENAME_EXCHANGE)
            replaced = identify_file(self.staged_path)
        os.remove(self.staged_path)
        self.add_event("save", start, path=path, version=version, size=size, replaced=[replaced])
        return version

    def delete_file(self, path):
        start, shown = get_time(), self.list_versions(os.path.dirname(path), get_document(path))
        os.rename(f"{self.device.root}/{path}", self.staged_path)
        replaced = identify_file(self.staged_path)
        os.remove(self.staged_path)
        shown |= self.list_versions(os.path.dirname(path), get_document(path))
        self.add_event("delete", start, path=path, replaced=[replaced], kept=sorted(shown - {replaced}))

    def rename_entry(self, path, directory):
        name, is_file = get_document(path), path.endswith(".dat")
        target = f"{directory}/{name}-{next(ID_COUNTER):06d}{'.dat' if is_file else ''}"
        list_moved = lambda moved: self.list_versions(os.path.dirname(moved), name) if is_file else self.list_versions(moved)
        start, kept = get_time(), list_moved(path)
        rename_path(f"{self.device.root}/{path}", f"{self.device.root}/{target}", RENAME_NOREPLACE)
        self.rename_times[name] = get_time()
        self.add_event("rename", start, path=path, target=target, kept=sorted(kept | list_moved(target)),
                       keeps_all=self.is_on_demand and not is_file)

    def resolve_conflict(self, path):
        """Saves the combined result in the main file, and keeps that."""
        version = self.save_file(path)
        start, shown = get_time(), self.list_versions(os.path.dirname(path), get_document(path))
        error = self.device.call_api("resolve", "POST", timeout=60, folder="a", path=path, keep_file=path).get("error")
        self.add_event("delete", start, path=path, version=version, replaced=[] if error else sorted(shown - {version}),
                       is_resolution=True, is_uncertain=bool(error), error=error)

    def restrict_file(self, path):
        start = get_time()
        os.chmod(f"{self.device.root}/{path}", 0o600)
        self.add_event("restrict", start, path=path)

    def change_claim(self, path, route):
        start = get_time()
        options = {"duration_millis": 86_400_000, "note": ""} if route == "create" else {"force": "true"}
        response = self.device.call_api(f"claims/{route}", "POST", folder="a", path=path, **options)
        self.add_event("claim", start, path=path, route=route, error=response.get("error"), is_uncertain="error" in response)

    def perform_action(self):
        """Without a daemon, a rename and a save of one file cannot be paired, so one waits for the other's acknowledgement."""
        paths = sorted(f"work/{path}" for path in list_files(f"{self.device.root}/work") if path.endswith(".dat") and ".incoming-" not in path)
        paths = [path for path in paths if self.rename_times.get(get_document(path), -1) < self.acknowledged_time]
        directories = sorted(f"work/{name}" for name in os.listdir(f"{self.device.root}/work") if name.startswith("t"))
        draw = self.random.random()
        if draw < 0.05 and not self.is_on_demand:
            return self.create_file(f"work/fixed/s{self.random.randrange(8)}.dat")
        if draw < 0.08 and directories:
            return self.create_file(f"{self.random.choice(directories)}/m{next(ID_COUNTER)}-000000.dat")
        if draw < 0.10:
            return self.create_file(f"work/fixed/private{next(ID_COUNTER)}.secret", 100)
        if draw < 0.13 and directories:
            return self.rename_entry(self.random.choice(directories), "work")
        if not paths:
            return None
        path = self.random.choice(paths)
        document, owner_path = get_document(path), re.sub(r"\.conflict-[^.]*", "", path)
        is_acknowledged = self.change_times.get(document, -1) < self.acknowledged_time
        if path != owner_path:
            self.resolve_conflict(owner_path) if document.startswith("r") else self.delete_file(path)
        elif draw < 0.19 and not document.startswith("r"):
            self.delete_file(path)
        elif draw < 0.22 and document.startswith("m"):
            self.restrict_file(path)
        elif draw < 0.40 and document.startswith("m") and is_acknowledged:
            self.rename_entry(path, self.random.choice(directories))
        elif draw > 0.93:
            return self.change_claim(path, "create" if draw > 0.955 else "release")
        else:
            self.save_file(path)
        self.change_times[document] = get_time()

    def use_cache(self, listed_paths):
        """Opens, pins or frees one of `listed_paths`, which another device shows."""
        path = re.sub(r"\.(conflict|incoming)-[^.]*", "", self.random.choice(listed_paths))
        route, path = self.random.choice([("fetch", path)] * 6 + [("free", path), ("free", os.path.dirname(path)), ("pin", os.path.dirname(path))])
        start = get_time()
        response = self.device.call_api(f"files/{route}", "POST", timeout=20, folder="a", path=path)
        self.add_event("cache", start, route=route, path=path, error=response.get("error"))

    def run_actions(self, stop_event):
        while not stop_event.wait(self.random.expovariate(0.5)):
            with self.lock:
                try:
                    self.perform_action()
                except (FileNotFoundError, FileExistsError):
                    pass  # The daemon has changed that path since the listing, and the action had no effect.

    def run_waits(self, stop_event, state):
        while not stop_event.is_set():
            self.observe_state(state, 10)
            time.sleep(self.random.uniform(1, 4) if state == "acknowledged" else self.random.uniform(5, 40))

    def run_listings(self, stop_event):
        while not stop_event.wait(3):
            self.record_listing("listing", get_time())
