"""Checks docs/on-demand.md as a user. Arguments are prefixes of case names; the default is all cases.

Each case has its own directory, which starts with INITIAL_FILES on the grid and nothing on the laptop.
"""
import os, signal, subprocess, sys, time
from harness import COPY_SUFFIX, Cluster, exit_with_result, list_files, log_message, run_command, start_nodes

INITIAL_FILES = {"D/a": "a", "D/b": "b", "D/S/c": "c", "E/a": "ea", "E/e": "e"}
SETTLE_SECONDS = 1.5


class Case:
    def __init__(self, cluster, name):
        self.cluster, self.name, self.violations = cluster, name, []
        self.desktop, self.laptop, self.colleague = cluster.devices

    def run_shell(self, device, script):
        subprocess.run(["bash", "-ec", script], cwd=f"{device.root}/{self.name}", check=True)

    def run_flette(self, verb, path, *options, exit_code=0):
        result = run_command(verb, "--home", self.laptop.home, f"a/{self.name}/{path}".rstrip("/"), *options, timeout=90)
        if result.returncode != exit_code:
            self.violations.append(f"{verb} {path} exits with {result.returncode}: {result.stdout}{result.stderr}")
        return result.stdout + result.stderr

    def open_paths(self, *paths):
        for path in paths:
            response = self.laptop.call_api("files/fetch", "POST", folder="a", path=f"{self.name}/{path}".rstrip("/"))
            if "error" in response:
                self.violations.append(f"open {path}: {response}")

    def set_paused(self, device, is_paused):
        device.call_api("pause" if is_paused else "resume", "POST")

    def restart_laptop(self, script="true", lost_paths=()):
        self.laptop.stop_daemon(signal.SIGKILL)
        subprocess.run(["bash", "-c", "rm -rf " + " ".join(lost_paths)], cwd=self.laptop.home)
        self.run_shell(self.laptop, script)
        start_nodes([self.laptop])

    def wait_until_synced(self):
        for state in ("acknowledged", "synced"):
            for device in self.cluster.devices:
                if not device.wait_for_state(state, 60):
                    self.violations.append(f"{device.name} is not {state}: {device.last_wait_error} {device.get_status()}")

    def read_tree(self, device):
        return sorted(f"{COPY_SUFFIX.sub('', path)}={device.read_file(f'{self.name}/{path}').decode().strip()}"
                      for path in list_files(f"{device.root}/{self.name}"))

    def check_trees(self, grid_tree, laptop_tree=None):
        self.wait_until_synced()
        time.sleep(SETTLE_SECONDS)
        self.wait_until_synced()
        for device, expected in ((self.desktop, grid_tree), (self.colleague, grid_tree), (self.laptop, laptop_tree)):
            if expected is not None and self.read_tree(device) != sorted(expected.split()):
                self.violations.append(f"{device.name} has {' '.join(self.read_tree(device))}; expected {' '.join(sorted(expected.split()))}")

    def check_condition(self, is_true, description):
        if not is_true:
            self.violations.append(f"expected that {description}")

    def list_conflicts(self, device):
        return [conflict["path"].removeprefix(self.name + "/") for conflict in device.call_api("conflicts")["conflicts"]
                if conflict["path"].startswith(self.name + "/")]

    def create_conflict(self, path):
        self.set_paused(self.colleague, True)
        self.run_shell(self.desktop, f"echo x > {path}")
        self.run_shell(self.colleague, f"echo y > {path}")
        self.colleague.wait_for_state("acknowledged", 1)
        self.set_paused(self.colleague, False)
        self.wait_until_synced()


TREE_D, TREE_E = "D/a=a D/b=b D/S/c=c", "E/a=ea E/e=e"
TREE, TREE_F = f"{TREE_D} {TREE_E}", "F/a=a F/b=b F/S/c=c"


def check_save_by_rename_updates_cached_file(case):
    case.open_paths("D/a", "D/b")
    case.run_shell(case.desktop, "mv D/a D/a.bak; echo 2 > D/a; echo 3 > D/t; mv D/t D/b")
    case.check_trees(f"D/a=2 D/a.bak=a D/b=3 D/S/c=c {TREE_E}")
    case.check_condition({"D/a=2", "D/b=3"} <= set(case.read_tree(case.laptop)), f"the laptop has the saves: {case.read_tree(case.laptop)}")


def check_evicted_file_is_saved(case):
    case.open_paths("D/a", "D/b", "D/S/c")
    case.run_flette("free", "D")
    case.run_shell(case.desktop, "echo 2 > D/b; rm D/S/c")
    case.wait_until_synced()
    case.run_shell(case.laptop, "mkdir -p D/S; echo 3 > D/a; echo 4 > D/b; echo 5 > D/S/c")
    case.check_trees(f"D/a=3 D/b=2 D/b=4 D/S/c=5 {TREE_E}", "D/a=3 D/b=2 D/b=4 D/S/c=5")


def check_evicted_file_is_saved_after_name_reuse(case):
    case.open_paths("D/a")
    case.run_flette("free", "D/a")
    case.run_shell(case.desktop, "mv D/a D/z; sleep 3; echo 2 > D/a")
    case.wait_until_synced()
    case.run_shell(case.laptop, "echo 3 > D/a")
    case.check_trees(None)
    case.check_condition({"2", "3"} <= {entry.split("=")[1] for entry in case.read_tree(case.desktop)}, f"both saves exist: {case.read_tree(case.desktop)}")


def check_created_directory_keeps_restriction(case):
    case.run_shell(case.desktop, "chmod 700 D")
    case.open_paths("")
    case.wait_until_synced()
    case.run_shell(case.laptop, "mkdir D; echo n > D/n")
    case.check_trees(f"{TREE} D/n=n", "D/n=n")
    for device in case.cluster.devices:
        case.check_condition(os.stat(f"{device.root}/{case.name}/D").st_mode & 0o077 == 0, f"D is owner-only on {device.name}")


def check_created_directory_is_renamed(case):
    case.open_paths("")
    case.run_shell(case.laptop, "mkdir D; echo n > D/n")
    case.wait_until_synced()
    case.run_shell(case.laptop, "mv D F")
    case.check_trees(f"{TREE_F} F/n=n {TREE_E}", "F/n=n")


def check_rename_to_unfetched_directory(case):
    case.open_paths("D/a")
    case.run_shell(case.laptop, "mv D E")
    case.check_trees("E/a=a E/a=ea E/b=b E/S/c=c E/e=e", "E/a=a E/a=ea")


def check_rename_to_unfetched_file(case):
    case.open_paths("D/a")
    case.run_shell(case.laptop, "mv D/a D/b")
    case.check_trees(f"D/b=a D/b=b D/S/c=c {TREE_E}", "D/b=a D/b=b")


def check_rename_of_empty_directory(case):
    case.open_paths("D")
    case.run_shell(case.laptop, "mv D F")
    case.check_trees(f"{TREE_F} {TREE_E}", "")


def check_rename_after_free(case):
    case.open_paths("D/a")
    case.run_flette("free", "D/a")
    case.run_shell(case.laptop, "mv D F")
    case.check_trees(f"{TREE_F} {TREE_E}", "")


def check_rename_with_edit(case):
    case.open_paths("D/a")
    case.run_shell(case.laptop, "mv D F; echo 2 > F/t; mv F/t F/a")
    case.check_trees(f"F/a=2 F/b=b F/S/c=c {TREE_E}", "F/a=2")


def check_rename_with_reused_name(case):
    case.open_paths("D/a")
    case.run_shell(case.laptop, "mv D F; mkdir D; echo n > D/n")
    case.check_trees(f"{TREE_F} D/n=n {TREE_E}", "F/a=a D/n=n")


def check_rename_with_template(case):
    case.open_paths("D/a")
    case.run_shell(case.laptop, "mv D F; mkdir D; echo n > D/a")
    case.check_trees(f"{TREE_F} D/a=n {TREE_E}", "F/a=a D/a=n")


def check_exchange_of_directories(case):
    case.open_paths("D/b", "E/e")
    case.run_shell(case.laptop, "mv D T; mv E D; mv T E")
    case.check_trees("E/a=a E/b=b E/S/c=c D/a=ea D/e=e", "E/b=b D/e=e")


def check_rename_chain(case):
    case.open_paths("D/b", "E/e")
    case.run_shell(case.laptop, "mv D F; mv E D")
    case.check_trees(f"{TREE_F} D/a=ea D/e=e", "F/b=b D/e=e")


def check_rename_into_new_directory(case):
    case.open_paths("D/a")
    case.run_shell(case.laptop, "mkdir N; mv D N/F")
    case.check_trees(f"N/F/a=a N/F/b=b N/F/S/c=c {TREE_E}", "N/F/a=a")


def check_rename_while_stopped(case):
    case.open_paths("D/a")
    case.restart_laptop("mv D F")
    case.check_trees(f"{TREE_F} {TREE_E}", "F/a=a")


def check_rename_with_lost_index(case):
    case.open_paths("D/a")
    time.sleep(SETTLE_SECONDS)
    case.restart_laptop("mv D F", ["state"])
    case.check_trees(f"{TREE_F} {TREE_E}", "F/a=a")


def check_rename_against_delete(case):
    case.open_paths("D/a")
    case.set_paused(case.laptop, True)
    case.run_shell(case.laptop, "mv D F")
    case.run_shell(case.desktop, "rm -r D")
    case.desktop.wait_for_state("acknowledged", 60)
    case.set_paused(case.laptop, False)
    case.check_trees(f"{TREE_F} {TREE_E}", "F/a=a")


def check_delete_of_directory(case):
    case.open_paths("D/a", "E")
    case.run_shell(case.desktop, "mkdir D/empty; chmod 700 D")
    case.wait_until_synced()
    case.run_shell(case.laptop, "rm -r D E")
    case.check_trees(f"D/b=b D/S/c=c {TREE_E}", "")
    case.check_condition(os.path.isdir(f"{case.desktop.root}/{case.name}/D/empty"), "D/empty stays")
    case.open_paths("D/b")
    for device in case.cluster.devices:
        case.check_condition(os.stat(f"{device.root}/{case.name}/D").st_mode & 0o077 == 0, f"D is owner-only on {device.name}")


def check_delete_of_directory_before_colleagues_rename(case):
    case.open_paths("D/a")
    case.run_shell(case.laptop, "rm -r D")
    case.wait_until_synced()
    case.run_shell(case.desktop, "mv D F")
    case.check_trees(f"F/b=b F/S/c=c {TREE_E}", "")


def check_delete_against_edit(case):
    case.open_paths("D/a")
    case.set_paused(case.laptop, True)
    case.run_shell(case.laptop, "rm D/a")
    case.run_shell(case.desktop, "echo 2 > D/a")
    case.desktop.wait_for_state("acknowledged", 60)
    case.set_paused(case.laptop, False)
    case.check_trees(f"D/a=2 D/b=b D/S/c=c {TREE_E}")


def check_file_at_unfetched_directory(case):
    case.open_paths("")
    case.run_shell(case.laptop, "echo n > D")
    case.check_trees(f"{TREE} D=n", "D=n")


def check_directory_at_unfetched_file(case):
    case.open_paths("D")
    case.run_shell(case.laptop, "mkdir D/a; echo n > D/a/n")
    case.check_trees(f"{TREE} D/a/n=n")


def check_conflict_of_cached_file(case):
    case.open_paths("D/a")
    case.create_conflict("D/a")
    case.check_condition("kept" in case.run_flette("free", "D"), "free lists the conflict")
    case.check_trees(f"D/a=x D/a=y D/b=b D/S/c=c {TREE_E}", "D/a=x D/a=y")


def check_conflict_of_unfetched_file(case):
    case.create_conflict("D/a")
    case.check_condition(case.list_conflicts(case.laptop) == ["D/a"], "the laptop lists the conflict")
    case.run_flette("resolve", "D/a", "--keep-device", "d002")
    case.check_trees(f"D/a=y D/b=b D/S/c=c {TREE_E}")


def check_pin_gets_moved_entries(case):
    case.run_flette("pin", "E")
    case.run_shell(case.desktop, "mv D/S E/S; mv D/b E/b; mv E/e D/e; echo n > E/n")
    case.check_trees("D/a=a D/e=e E/a=ea E/b=b E/S/c=c E/n=n", "D/e=e E/a=ea E/b=b E/S/c=c E/n=n")


def check_pin_follows_exchange(case):
    case.run_flette("pin", "E")
    case.run_shell(case.desktop, "mv D T; mv E D; mv T E")
    case.wait_until_synced()
    case.run_shell(case.desktop, "echo n > D/n")
    case.check_trees("E/a=a E/b=b E/S/c=c D/a=ea D/e=e D/n=n")
    case.check_condition(case.run_flette("pin", "", "--list").split() == [f"a/{case.name}/D"], "only D is pinned")
    # The files of E may be cached, since they can arrive before the pin moves.
    case.check_condition({"D/a=ea", "D/e=e", "D/n=n"} <= set(case.read_tree(case.laptop)), "the laptop has all of D")


def check_pin_survives_save_with_backup(case):
    case.run_flette("pin", "D/a")
    case.run_shell(case.desktop, "mv D/a D/a.bak; echo 2 > D/a")
    case.check_trees(None)
    case.check_condition(case.run_flette("pin", "", "--list").split() == [f"a/{case.name}/D/a"], "D/a is pinned")
    case.check_condition("D/a=2" in case.read_tree(case.laptop), "the laptop has the save")


def check_pin_follows_parent_rename_while_stopped(case):
    case.run_flette("pin", "D/S")
    case.laptop.stop_daemon(signal.SIGKILL)
    case.run_shell(case.desktop, "mv D F; sleep 2; echo n > F/S/n")
    case.restart_laptop(lost_paths=["state"])
    case.check_trees(f"{TREE_F} F/S/n=n {TREE_E}", "F/S/c=c F/S/n=n")


def check_pin_of_path_that_was_just_saved(case):
    case.set_paused(case.laptop, True)
    case.run_shell(case.desktop, "echo 2 > D/a; echo n > D/n")
    case.desktop.wait_for_state("acknowledged", 60)
    case.set_paused(case.laptop, False)
    case.run_flette("pin", "D")
    case.check_condition(case.read_tree(case.laptop) == ["D/S/c=c", "D/a=2", "D/b=b", "D/n=n"], "the pinned files are current")


def check_free_keeps_files_in_use(case):
    case.run_flette("pin", "D")
    case.run_shell(case.desktop, "echo d > D/x.dwg; ln -s a D/link; chmod 400 D/S/c")
    case.wait_until_synced()
    case.run_shell(case.laptop, "echo l > D/x.dwl")
    with open(f"{case.laptop.root}/{case.name}/D/a", "a"):
        case.run_flette("free", "D")
    case.check_trees(f"{TREE} D/x.dwg=d D/link=a", "D/a=a D/x.dwg=d D/x.dwl=l")


def check_free_offline(case):
    case.open_paths("D/a", "D/b", "D/S/c")
    case.set_paused(case.laptop, True)
    case.run_shell(case.laptop, "echo 2 > D/a; mv D/b D/z")
    case.run_flette("free", "D")
    case.run_flette("open", "E/e", "--no-launch", exit_code=1)
    case.set_paused(case.laptop, False)
    case.check_trees(f"D/a=2 D/z=b D/S/c=c {TREE_E}", "D/a=2 D/z=b")


def check_free_after_offline_directory_rename(case):
    case.open_paths("D/a")
    case.set_paused(case.laptop, True)
    case.run_shell(case.laptop, "mv D F; sleep 2")
    case.run_flette("free", "")
    case.set_paused(case.laptop, False)
    case.check_trees(f"{TREE_F} {TREE_E}")


def check_restore_of_unfetched_files(case):
    time.sleep(1)
    time_millis = int(time.time() * 1000)
    time.sleep(1)
    case.run_shell(case.desktop, "echo 2 > D/a; rm D/b; echo n > D/n")
    case.wait_until_synced()
    case.run_flette("restore", "D", "--at", time_millis, "--remove-new")
    case.check_trees(TREE)


def check_restore_of_own_delete(case):
    case.open_paths("D/a")
    case.run_shell(case.laptop, "rm -r D")
    case.wait_until_synced()
    versions = case.laptop.call_api("history", folder="a", path=f"{case.name}/D/a", limit=10)["versions"]
    case.run_flette("restore", "D/a", "--version", next(entry["version"] for entry in versions if entry["kind"] == "file"))
    case.check_trees(TREE)


def check_exchange_keeps_restriction(case):
    case.run_shell(case.desktop, "chmod 700 D")
    case.wait_until_synced()
    case.open_paths("D/a", "E/e")
    case.run_shell(case.laptop, "mv D T; mv E D; mv T E")
    case.check_trees(None)
    directory = next(path for path in list_files(f"{case.desktop.root}/{case.name}") if path.endswith("/b"))[0]
    case.check_condition(os.stat(f"{case.desktop.root}/{case.name}/{directory}").st_mode & 0o077 == 0, f"{directory}/b is in an owner-only directory")


def check_rename_against_restriction(case):
    case.run_shell(case.desktop, "chmod 700 E")
    case.wait_until_synced()
    case.open_paths("D/a")
    case.run_shell(case.laptop, "mv D E")
    case.check_trees(None)
    case.check_condition(os.stat(f"{case.desktop.root}/{case.name}/E").st_mode & 0o077 == 0, "E is still owner-only")


def check_undo_of_unfetched_files(case):
    time.sleep(1)
    time_millis = int(time.time() * 1000)
    case.run_shell(case.colleague, "echo 2 > D/a; rm D/b; echo n > D/n; mv E G")
    case.wait_until_synced()
    result = run_command("undo", "--home", case.laptop.home, "a", "--device", "d002", "--since", time_millis)
    case.check_condition(result.returncode == 0, f"the undo succeeds: {result.stdout}")
    case.check_trees(TREE)


def check_lost_index_and_journal(case):
    case.open_paths("D/a", "D/b", "E/e")
    case.run_flette("free", "E")
    case.laptop.stop_daemon(signal.SIGKILL)
    case.run_shell(case.desktop, "echo 2 > D/a")
    case.restart_laptop("echo n > D/n", ["state", "folders/a/.flette/journal-v1"])
    case.check_trees(f"D/a=2 D/b=b D/S/c=c D/n=n {TREE_E}", "D/a=2 D/b=b D/n=n")


def check_kill_during_free(case):
    case.run_shell(case.desktop, "mkdir M; for i in $(seq 1500); do echo $i > M/$i; done")
    case.wait_until_synced()
    expected = " ".join(case.read_tree(case.desktop))
    for remaining_count, lost_paths in ((1400, []), (900, ["state"]), (400, [])):
        case.run_flette("pin", "M")
        process = subprocess.Popen([os.environ["FLETTE_BINARY"], "free", "--home", case.laptop.home, f"a/{case.name}/M"],
                                   stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        while process.poll() is None and len(list_files(f"{case.laptop.root}/{case.name}/M")) > remaining_count:
            pass
        case.restart_laptop(lost_paths=lost_paths)
        process.wait()
        case.check_trees(expected)


if __name__ == "__main__":
    checks = {name.removeprefix("check_"): function for name, function in list(globals().items())
              if name.startswith("check_") and name.removeprefix("check_").startswith(tuple(sys.argv[1:]) or "")}
    violations = []
    with Cluster("files-on-demand", 24000, server_count=10, device_count=3) as cluster:
        with open(f"{cluster.devices[1].home}/device.conf", "a") as stream:
            stream.write("cache.a = 1G\n")
        start_nodes(cluster.nodes)
        for name in checks:
            for path, text in INITIAL_FILES.items():
                cluster.devices[0].write_file(f"{name}/{path}", text.encode())
        for name, check in checks.items():
            case = Case(cluster, name)
            case.wait_until_synced()
            try:
                check(case)
            except (OSError, subprocess.SubprocessError) as error:
                case.violations.append(repr(error))
            log_message(name, [violation[:400] for violation in case.violations] or "passed")
            violations += [f"{name}: {violation[:400]}" for violation in case.violations]
    exit_with_result(violations)
