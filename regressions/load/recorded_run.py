"""Records five users under faults, and checks the record. Usage: recorded_run.py SEED EPOCH_COUNT EPOCH_SECONDS [RETENTION]

Needs root, and a private mount namespace (`unshare --mount`) for the servers' disks. Each epoch ends with all faults
healed. d000 has no faults of its own, so P5 applies to it throughout. d004 has files on demand.
"""
import collections, glob, json, os, random, shutil, signal, subprocess, sys, threading, time, traceback
from harness import COPY_SUFFIX, Cluster, exit_with_result, get_time, list_files, log_message, run_command, start_nodes, wait_until
from record_checker import Checker, list_missed_mutants, read_events
from recorded_user import ID_COUNTER, Record, User, get_document, identify_file, read_tree

SERVER_COUNT, IMPORT_FILE_COUNT, WAIT_SECONDS = 14, 600, 180
DEVICE_FAULTS = ["kill", "kill", "stop", "pause", "blackhole", "reset", "lose_index", "lose_index", "wipe"]
SERVER_FAULTS = ["kill", "kill", "stop", "blackhole", "reset", "drop_download"]


class Run:
    def __init__(self, cluster, record, seed):
        self.cluster, self.record, self.random = cluster, record, random.Random(seed)
        self.users = [User(device, record, seed, device.index == 4) for device in cluster.devices]
        self.stop_event, self.milestones, self.quiescent_trees = threading.Event(), [], []
        self.backup_directory = f"{cluster.directory}/backup"
        self.start_millis = int(time.time() * 1000)

    def compare_values(self, subject, actual, expected):
        self.record.add_event("comparison", subject=subject, actual=actual, expected=expected)

    def start_thread(self, function, *arguments):
        def run_function():
            try:
                function(*arguments)
            except Exception:
                self.compare_values("error of the recorder", traceback.format_exc()[-600:], None)
        thread = threading.Thread(target=run_function, daemon=True)
        thread.start()
        return thread

    def wipe_device(self, user):
        with user.lock:
            user.incarnation += 1
            user.add_event("wipe", get_time())
            shutil.rmtree(f"{user.device.home}/state")
            shutil.rmtree(user.device.root)
            os.mkdir(user.device.root)

    def inject_fault(self, kind, nodes, duration):
        start, first = get_time(), nodes[0]
        for node in nodes:
            self.compare_values(f"{node.name} has exited", node.has_exited() and node.read_log_tail(600), False)
        if kind in ("kill", "lose_index", "wipe"):
            for node in nodes:
                node.stop_daemon()
                if kind == "lose_index":
                    shutil.rmtree(f"{node.home}/state")
                elif kind == "wipe" and node.kind == "device":
                    self.wipe_device(self.users[node.index])
                elif kind == "wipe":
                    subprocess.run(["find", f"{node.home}/data", "-mindepth", "1", "-delete"], check=True)
            self.stop_event.wait(duration)
            self.compare_values("the nodes start", start_nodes(nodes), True)
        elif kind == "stop":
            for signal_number, delay in ((signal.SIGSTOP, duration), (signal.SIGCONT, 0)):
                for node in nodes:
                    node.send_signal(signal_number)
                self.stop_event.wait(delay)
        elif kind == "pause":
            first.call_api("pause", "POST")
            self.stop_event.wait(duration)
            first.call_api("resume", "POST")
        else:
            clients, servers = ([first.name], self.cluster.servers) if first.kind == "device" else (["*"], nodes)
            self.cluster.set_link_mode(first.name, clients, servers, kind)
            self.stop_event.wait(duration)
            self.cluster.clear_link_mode(first.name)
        self.record.add_event("fault", start=start, fault=kind, nodes=[node.name for node in nodes])

    def run_device_faults(self, device, generator):
        while not self.stop_event.wait(generator.uniform(5, 45)):
            self.inject_fault(generator.choice(DEVICE_FAULTS), [device], generator.uniform(2, 25))

    def run_server_faults(self, generator):
        """Only one wipe per epoch loses data, since the repair must finish before the next."""
        kinds = [generator.choice(SERVER_FAULTS), "wipe"]
        while not self.stop_event.wait(generator.uniform(2, 10)):
            kind = kinds.pop(0) if kinds else generator.choice(SERVER_FAULTS)
            count = 2 if kind == "wipe" else generator.choice([1, 2, 3, 4, 4, 5])
            self.inject_fault(kind, generator.sample(self.cluster.servers, count), generator.uniform(2, 15))

    def run_import(self, user, name):
        self.stop_event.wait(20)
        for index in range(IMPORT_FILE_COUNT):
            with user.lock:
                os.makedirs(f"{user.device.root}/{name}/{index // 50}", exist_ok=True)
                user.create_file(f"{name}/{index // 50}/i{next(ID_COUNTER)}.dat", None if index % 30 == 0 else 1 + index * 7)

    def run_cache_commands(self):
        while not self.stop_event.wait(1.5):
            self.users[4].use_cache([path for path in self.users[0].files if path.startswith("work/")])

    def read_output(self, *arguments):
        """Returns the tree that the command writes with --output, or its error."""
        output = f"{self.cluster.directory}/output-{next(ID_COUNTER)}"
        result = run_command(*arguments, "--output", output)
        files = read_tree(output, {})
        shutil.rmtree(output, ignore_errors=True)
        return files if result.returncode == 0 else {"error": (result.stdout + result.stderr)[-400:]}

    def run_snapshots(self, generator):
        while not self.stop_event.wait(generator.uniform(10, 30)):
            device, name, start = generator.choice(self.cluster.devices), f"set {next(ID_COUNTER)}", get_time()
            response = device.call_api("milestones", "POST", timeout=60, folder="a", path="", name=name, keep_millis=86_400_000)
            log_message("milestone", device.name, response.get("error", "created"))
            if "id" in response:
                self.milestones.append({"start": start, "end": get_time(), "device": device.name, "id": response["id"]})
            start, home = get_time(), self.cluster.devices[0].home
            result = run_command("backup", "run", self.backup_directory, "--home", home)
            log_message("backup", result.returncode, result.stderr[-200:])
            if result.returncode == 0:
                end, files = get_time(), self.read_output("backup", "restore", self.backup_directory, "a", "--home", home)
                self.record.add_event("backup", start=start, view_end=end, device="d000", files=files)

    def wait_until_synced(self):
        for state in ("acknowledged", "synced", "synced"):
            for user in self.users:
                is_reached = wait_until(lambda: user.observe_state(state, 20), WAIT_SECONDS) is not None
                self.compare_values(f"{user.device.name} is {state}", is_reached or [user.device.last_wait_error, user.device.get_status()], True)

    def record_quiescence(self):
        self.wait_until_synced()
        time.sleep(3)
        self.wait_until_synced()
        start, states = get_time(), {}
        for user in self.users:
            device = user.device
            states[device.name] = {
                "conflicts": [conflict["path"] for conflict in device.call_api("conflicts").get("conflicts", [])],
                "pins": device.call_api("files/pins", folder="a").get("paths", []) if user.is_on_demand else None,
                "readable_paths": [path for path in user.files if path.startswith("work/") and os.stat(f"{device.root}/{path}").st_mode & 0o077],
                "read_only_paths": [path for path in user.files if not os.stat(f"{device.root}/{path}").st_mode & 0o200],
                "status": device.get_status()}
        self.record.add_event("quiescence", start=start, devices=states)
        self.quiescent_trees.append((int(time.time() * 1000), self.list_public_versions(self.users[0].files)))
        self.compare_values("exited nodes", self.cluster.list_exited_nodes(), [])
        is_repaired = wait_until(lambda: self.cluster.verify_grid()[0], WAIT_SECONDS, 5) is not None
        self.compare_values("grid verify", is_repaired or self.cluster.verify_grid(), True)
        log_message("quiescent", self.cluster.devices[0].call_api("grid").get("rebalancing"), states["d000"]["status"].get("file_count"))

    def list_public_versions(self, files):
        return {(os.path.dirname(path), os.path.basename(path).split(".")[0], version) for path, version in files.items() if not version.startswith("private")}

    def run_epoch(self, index, duration):
        self.stop_event = threading.Event()
        create_generator = lambda: random.Random(self.random.random())
        tasks = [(self.run_server_faults, create_generator()), (self.run_snapshots, create_generator()), (self.run_cache_commands,),
                 (self.run_import, self.users[1 + index % 4], f"import{index}")]
        tasks += [(self.run_device_faults, device, create_generator()) for device in self.cluster.devices[1:]]
        for user in self.users:
            tasks += [(user.run_actions, self.stop_event), (user.run_listings, self.stop_event),
                      (user.run_waits, self.stop_event, "acknowledged"), (user.run_waits, self.stop_event, "synced")]
        threads = [self.start_thread(*task) for task in tasks]
        time.sleep(duration)
        self.stop_event.set()
        for thread in threads:
            thread.join()
        self.record_quiescence()

    def check_history(self):
        device, start = self.cluster.devices[2], get_time()
        versions = [entry for entry in device.call_api("history", folder="a", path="", limit=100_000, timeout=120)["versions"] if entry["kind"] == "file"]
        self.record.add_event("history", start=start, versions=[[get_document(entry["path"]), entry["size"]] for entry in versions])
        for entry in self.random.sample([entry for entry in versions if entry["path"].startswith("work/")], 40):
            output = f"{self.cluster.directory}/version"
            status = device.call_api("restore", "POST", folder="a", path=entry["path"], version=entry["version"], output=output)
            wait_until(lambda: device.call_api("restore", folder="a", id=status.get("id")).get("is_done", True), 60)
            actual = [identify_file(output).partition(":")[0], os.path.getsize(output)] if os.path.exists(output) else status
            self.compare_values(f"restore of {entry['version']}", actual, [get_document(entry["path"]), entry["size"]])
            subprocess.run(["rm", "-f", output])
        for time_millis, expected in self.quiescent_trees:
            for command in (["restore", "a"], ["backup", "restore", self.backup_directory, "a"]):
                files = self.read_output(*command, "--home", device.home, "--at", time_millis)
                self.compare_values(f"{command[0]} --at", sorted(self.list_public_versions(files) ^ expected), [])

    def check_changes(self):
        """Each file was created in the period, so it has one row, under its present path."""
        rows, query = [], {"since_millis": self.start_millis, "expand": "true"}
        while query:
            page = self.cluster.devices[4].call_api("changes", timeout=120, folder="a", limit=500, **query)
            rows, query = rows + page["changes"], page.get("next_cursor") and {"after": page["next_cursor"]}
        listed = {row["path"] for row in rows if row["action"] != "deleted" and row["path"].endswith(".dat")}
        shown = {COPY_SUFFIX.sub("", path) for path in self.users[0].files if path.endswith(".dat")}
        self.compare_values("paths of changes that are not shown, and the reverse", [sorted(listed - shown), sorted(shown - listed)], [[], []])

    def release_claims(self):
        for path in {claim["path"] for claim in self.cluster.devices[0].get_status().get("claims", [])}:
            self.users[0].change_claim(path, "release")
        self.record_quiescence()

    def check_reads_from_three_holders(self):
        """A wiped device, and every milestone, must be whole with 7 servers killed."""
        user, servers, start = self.users[3], self.random.sample(self.cluster.servers, 7), get_time()
        for node in [*servers, user.device]:
            node.stop_daemon()
        self.wipe_device(user)
        start_nodes([user.device])
        self.compare_values("sync with 7 servers killed", user.observe_state("synced", WAIT_SECONDS), True)
        for milestone in self.milestones:
            files = self.read_output("restore", "a", "--home", user.device.home, "--milestone", milestone["id"])
            self.record.add_event("milestone", start=milestone["start"], view_end=milestone["end"], device=milestone["device"], files=files)
        start_nodes(servers)
        self.record.add_event("fault", start=start, fault="kill", nodes=[node.name for node in [*servers, user.device]])

    def check_undo(self):
        """One device overwrites, renames and deletes files. The undo is killed once, and repeated."""
        author, undoer = self.cluster.devices[1:3]
        hash_trees = lambda: [{entry for entry in device.hash_tree() if ".secret" not in entry[0]} for device in self.cluster.devices[:4]]
        time.sleep(2)
        expected, since_millis = hash_trees()[0], int(time.time() * 1000)
        conflicted = {path for path, count in collections.Counter(path for path, _ in expected).items() if count > 1}
        for index, path in enumerate(sorted({path for path, _ in expected if path.endswith(".dat")} - conflicted)[::3]):
            if index % 3 == 0:
                os.remove(f"{author.root}/{path}")
            else:
                author.write_file(path, os.urandom(500))
            if index % 3 == 2:
                os.rename(f"{author.root}/{path}", f"{author.root}/{path}.locked")
        os.rename(f"{author.root}/import0", f"{author.root}/moved")
        self.compare_values("the damage is synced", [author.wait_for_state("acknowledged", WAIT_SECONDS), undoer.wait_for_state("synced", WAIT_SECONDS)], [True] * 2)
        undoer.call_api("undo", "POST", folder="a", device=author.name, since_millis=since_millis)
        time.sleep(self.random.uniform(0.5, 3))
        undoer.stop_daemon()
        start_nodes([undoer])
        result = run_command("undo", "a", "--home", undoer.home, "--device", author.name, "--since", since_millis)
        self.compare_values("exit code of undo", result.returncode and (result.stdout + result.stderr)[-500:], 0)
        for device in [undoer, *self.cluster.devices]:
            device.wait_for_state("synced", WAIT_SECONDS)
        self.compare_values("trees after undo", [sorted(tree ^ expected)[:4] for tree in hash_trees()], [[]] * 4)

    def create_documents(self):
        user = self.users[0]
        user.device.write_file(".fletteignore", b"*.secret\n")
        for directory in ("fixed", "t0-000000", "t1-000000", "t2-000000"):
            os.makedirs(f"{user.device.root}/work/{directory}")
        for path in [f"fixed/s{index}" for index in range(8)] + [f"fixed/r{index}" for index in range(4)]:
            user.create_file(f"work/{path}.dat")
        for index in range(15):
            user.create_file(f"work/t{index % 3}-000000/m{next(ID_COUNTER)}-000000.dat")
        self.wait_until_synced()


def mount_disk(server, size_mib, *options):
    os.makedirs(f"{server.home}/data", exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", ",".join([f"size={size_mib}M", *options]), "tmpfs", f"{server.home}/data"], check=True)


def record_run(cluster, record, seed, epoch_count, epoch_seconds, has_history):
    run = Run(cluster, record, seed)
    with open(f"{cluster.devices[4].home}/device.conf", "a") as stream:
        stream.write("cache.a = 8M\n")
    for server in cluster.servers:
        mount_disk(server, 1200 if server.index > 2 else 500)
    start_nodes(cluster.nodes)
    run.create_documents()
    for index in range(epoch_count):
        run.run_epoch(index, epoch_seconds)
        for server in cluster.servers[index:min(index + 1, 3)]:
            mount_disk(server, 1800, "remount")  # A larger disk starts a rebalancing.
    for command in ("run", "verify"):
        result = run_command("backup", command, run.backup_directory, "--home", cluster.devices[0].home)
        run.compare_values(f"exit code of backup {command}", result.returncode and (result.stdout + result.stderr)[-500:], 0)
    if has_history:
        run.check_history()
        run.check_changes()
    run.release_claims()
    run.check_reads_from_three_holders()
    if has_history:
        run.check_undo()
    log_message(json.dumps(cluster.devices[0].call_api("grid"))[-300:])
    for path in glob.glob(f"{cluster.log_directory}/*.log"):
        with open(path) as stream:
            run.compare_values(f"stack frames in {path}", [line for line in stream if line.startswith("\tat ")][:3], [])
    log_message("files at the end:", len(list_files(cluster.devices[0].root)))


if __name__ == "__main__":
    seed, epoch_count, epoch_seconds = map(int, sys.argv[1:4])
    retention = sys.argv[4] if len(sys.argv) > 4 else "30d"
    with Cluster(f"recorded-run-{seed}", 24200, SERVER_COUNT, 5, retention=retention, repair_after="20s", use_proxy=True) as cluster:
        record_path = f"{cluster.log_directory}/record.jsonl"
        record_run(cluster, Record(record_path), seed, epoch_count, epoch_seconds, retention == "30d")
        if not os.environ.get("KEEP_DIRECTORY"):
            subprocess.run(["umount", "--lazy", *(f"{server.home}/data" for server in cluster.servers)], check=True)
    checker = Checker(read_events(record_path))
    reports = checker.check_record()
    log_message(record_path, dict(checker.counts))
    exit_with_result(reports + [f"the checker misses {name}" for name in list_missed_mutants(record_path)])
