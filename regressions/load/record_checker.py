"""Checks a record of recorded_run.py against the promises. Usage: record_checker.py RECORD

Every view of the folder has one rule. It shows each version that was acknowledged before its start, unless a user
replaced that before its end. It shows no version whose replacement was acknowledged before its start. The views are
sync waits, milestones, backups, reads with 7 servers down, and plain listings, whose start is 60 s earlier (P5).
"""
import bisect, collections, json, math, os, re, sys

VISIBILITY_SECONDS, TOLERATED_SERVER_COUNT = 60, 7
COPY_SUFFIX = re.compile(r"\.conflict-[^.]*")
get_document = lambda version: version.partition(":")[0]
get_name = lambda path: os.path.basename(COPY_SUFFIX.sub("", path))
get_name_id = lambda path: re.match(r"[^-.]*", os.path.basename(path))[0]


class Checker:
    def __init__(self, events):
        self.events, self.reports, self.counts = events, {}, collections.Counter()
        self.by_kind = collections.defaultdict(list)
        for event in events:
            self.by_kind[event["kind"]].append(event)
        self.saves = {save["version"]: save for save in self.by_kind["save"]}
        self.replacers, self.keepers, self.resolutions = (collections.defaultdict(list) for _ in range(3))
        for action in (event for event in events if event["kind"] in ("save", "delete", "rename", "restrict", "claim")):
            action["acknowledged"] = self.find_acknowledgement(action)
            # While a version moves from the main file to a copy, it has two files. Deleting the copy then deletes nothing.
            if action["kind"] == "delete" and ".conflict-" in action["path"] and not action["kept"]:
                action["acknowledged"] = math.inf
            for version in action.get("replaced", []):
                self.replacers[version].append(action)
            unfetched = [version for version, save in self.saves.items() if version.startswith("m") and save["start"] < action["acknowledged"]
                         ] if action.get("keeps_all") else []
            for version in action.get("kept", []) + unfetched:
                self.keepers[version].append(action)
            if action.get("is_resolution"):
                self.resolutions[get_document(action["version"])].append(action)
        self.removal_times = {version: self.compute_removal_time(version) for version in self.saves}

    def find_acknowledgement(self, action):
        """A wipe of the device discards what it had not got acknowledged."""
        for event in self.events[bisect.bisect_left(self.events, action["end"] - 1, key=lambda event: event["end"]):]:
            if event.get("device") == action["device"] and event["start"] >= action["end"] and not action.get("is_uncertain"):
                if event["kind"] in ("acknowledged", "wipe"):
                    return event["end"] if event["kind"] == "acknowledged" else math.inf
        return math.inf

    def list_successors(self, version):
        actions, pending = [], [version]
        while pending:
            for action in self.replacers[pending.pop()]:
                if not any(action is known for known in actions):
                    actions.append(action)
                    pending += [action["version"]] if action["kind"] == "save" else []
        return actions

    def compute_removal_time(self, version):
        return min((action["acknowledged"] for action in self.list_successors(version)), default=math.inf)

    def has_seen(self, action, earlier):
        return action["device"] == earlier["device"] and action["start"] > earlier["start"] or any(
            wait["device"] == action["device"] and earlier["acknowledged"] < wait["start"] and wait["end"] < action["start"]
            for wait in self.by_kind["synced"])

    def may_survive(self, version, end):
        """A rename or a choice keeps a version against a concurrent delete of it or of its successor (P4)."""
        deletes = [action for action in self.list_successors(version) if action["kind"] == "delete" and action["start"] < end]
        return any(keeper["start"] < end and not self.has_seen(delete, keeper) and not self.has_seen(keeper, delete)
                   and os.path.basename(keeper.get("target", "/none")).removesuffix(".dat") not in delete["path"]
                   for keeper in self.keepers[version] for delete in deletes)

    def may_be_replaced(self, version, end):
        """A resolution also replaces versions that are installed between the user's listing and its start."""
        return any(action["start"] < end for action in self.replacers[version]) or any(
            action["start"] < end and self.saves[version]["start"] < action["end"] and action["version"] != version
            and (action["is_uncertain"] or self.saves[version]["acknowledged"] > action["start"] - VISIBILITY_SECONDS)
            and not any(successor is self.saves[version] for successor in self.list_successors(action["version"]))
            for action in self.resolutions[get_document(version)])

    def add_report(self, promise, subject, view, text):
        key = (promise, subject)
        self.reports.setdefault(key, [0, f"{promise}: {subject} {text} in {view['kind']} of {view.get('device')} at {view['end']:.1f}"])[0] += 1

    def check_view(self, view, files, start):
        self.counts[view["kind"] + " views"] += 1
        shown = {version.lstrip("!") for version in files.values()}
        for version, save in self.saves.items():
            if (save["acknowledged"] < start and version not in shown and not view.get("is_partial")
                    and not version.startswith("private") and not self.may_be_replaced(version, view["end"])):
                self.add_report("missing", version, view, "is absent")
        for path, version in files.items():
            if self.removal_times.get(version, math.inf) < start and not self.may_survive(version, view["end"]):
                self.add_report("replaced", version, view, f"is at {path}")

    def check_files(self, view, files):
        for path, version in files.items():
            save = self.saves.get(version)
            if save is None or save["start"] > view["end"] or get_name_id(path) != get_document(version):
                self.add_report("content", version, view, f"was not saved as {path}")
            elif version.startswith("private") and (save["device"] != view["device"] or "files" in view):
                self.add_report("leak", version, view, f"is at {path}")

    def is_reachable(self, device, start, end):
        faults = [fault for fault in self.by_kind["fault"] if fault["start"] < end and start < fault["end"]]
        times = [start] + [fault["start"] for fault in faults if fault["start"] > start]
        return not any(device in fault["nodes"] for fault in faults) and all(
            len({node for fault in faults if fault["start"] <= time < fault["end"] for node in fault["nodes"] if node[0] == "s"})
            <= TOLERATED_SERVER_COUNT for time in times)

    def check_quiescence(self, event, files_by_device):
        """Requires equal trees, one path and one flag per document, no former name, and each restriction."""
        normalize = lambda files: sorted((COPY_SUFFIX.sub("", path), version) for path, version in files.items() if not version.startswith("private"))
        expected = normalize(files_by_device["d000"])
        conflicts = sorted(path for path, count in collections.Counter(path for path, _ in expected).items() if count > 1)
        self.counts["conflicts at quiescence"] += len(conflicts)
        self.counts["versions kept against a delete"] += sum(self.removal_times.get(version, math.inf) < event["start"] for _, version in expected)
        for device, state in event["devices"].items():
            actual = normalize(files_by_device[device])
            required = [entry for entry in expected if state["pins"] is None or entry[0] in dict(actual)
                        or any(entry[0].startswith(pin + "/") for pin in state["pins"])]
            if actual != required:
                self.add_report("trees", device, event, f"differs at {sorted(set(actual) ^ set(required))[:6]}")
            if sorted(state["conflicts"]) != conflicts:
                self.add_report("flags", device, event, f"differs at {set(state['conflicts']) ^ set(conflicts)}")
            restricted = {get_name_id(action["path"]) for action in self.by_kind["restrict"] if action["acknowledged"] < event["start"]}
            for path in state["readable_paths"]:
                if get_name_id(path) in restricted:
                    self.add_report("access", get_name_id(path), event, f"is readable on {device}")
        paths = {path for path, _ in expected}
        for names in ([get_name_id(path) for path in paths], [get_name_id(name) for name in {os.path.dirname(path) for path in paths} if name.startswith("work/t")]):
            for name, count in collections.Counter(names).items():
                if count > 1:
                    self.add_report("names", name, event, f"has {count} paths")
        names = {name for path in paths for name in path.split("/")}
        for rename in self.by_kind["rename"]:
            if rename["acknowledged"] < event["start"] and os.path.basename(rename["path"]) in names and not self.is_rename_deleted(rename):
                self.add_report("names", rename["path"], event, "keeps its former name")

    def is_rename_deleted(self, rename):
        """A delete under a new name removes the rename too, so a concurrent edit survives at the former name."""
        return any(get_name_id(delete["path"]) == get_name_id(rename["path"]) and delete["start"] > rename["start"]
                   and get_name(delete["path"]) != get_name(rename["path"]) for delete in self.by_kind["delete"])

    def check_claims(self, event, files_by_device):
        """All devices list the acknowledged claims. Exactly the files that only others claim are read-only, unless a user ran chmod."""
        list_claims = lambda state: {(get_name_id(claim["path"]), claim["device"]) for claim in state["status"].get("claims", [])}
        claims, actions = list_claims(event["devices"]["d000"]), [action for action in self.by_kind["claim"] if action["start"] < event["end"]]
        self.counts["claims at quiescence"] += len(claims)
        for key in claims | {(get_name_id(action["path"]), action["device"]) for action in actions}:
            creations = [action for action in actions if action["route"] == "create" and (get_name_id(action["path"]), action["device"]) == key]
            releases = [action for action in actions if action["route"] == "release" and get_name_id(action["path"]) == key[0]]
            if key in claims and all(any(release["acknowledged"] < math.inf and self.has_seen(release, creation) for release in releases) for creation in creations):
                self.add_report("claim", key, event, "outlasts its release")
            if key not in claims and any(creation["acknowledged"] < math.inf and all(release["end"] < creation["start"] for release in releases) for creation in creations):
                self.add_report("claim", key, event, "is not listed")
        changed = {get_name_id(action["path"]) for action in self.by_kind["restrict"]}
        for device, state in event["devices"].items():
            if list_claims(state) != claims:
                self.add_report("claim", device, event, f"differs at {list_claims(state) ^ claims}")
            for path in files_by_device[device]:
                document = get_name_id(path)
                is_protected = document in dict(claims) and (document, device) not in claims
                if (path in state["read_only_paths"]) != is_protected and not (is_protected and (document in changed or ".conflict-" in path)):
                    self.add_report("protection", (document, device), event, f"is {'writable' if is_protected else 'read-only'} at {path}")

    def check_history(self, event):
        """Each version that was acknowledged before its author replaced it must be in the history."""
        listed = {tuple(entry) for entry in event["versions"]}
        for version, save in self.saves.items():
            if save["acknowledged"] < min([event["start"]] + [action["start"] for action in self.replacers[version] if action["device"] == save["device"]]):
                self.counts["versions in the history"] += 1
                if ((get_document(version), save["size"]) in listed) == version.startswith("private"):
                    self.add_report("history", version, event, "is wrongly listed or omitted")

    def check_record(self):
        files_by_device = collections.defaultdict(dict)
        for event in self.events:
            self.counts[event["kind"]] += 1
            if "added" in event:
                files = files_by_device[event["device"]]
                for path in event["removed"]:
                    del files[path]
                files.update(event["added"])
                self.check_files(event, event["added"])
                if event["kind"] != "listing":
                    self.check_view(event, files, event["start"])
                elif self.is_reachable(event["device"], event["listing_start"] - VISIBILITY_SECONDS, event["end"]):
                    self.check_view(event, files, event["listing_start"] - VISIBILITY_SECONDS)
            elif "files" in event:
                view = event | {"end": event["view_end"]}
                self.check_files(view, view["files"])
                self.check_view(view, view["files"], view["start"])
            elif event["kind"] == "quiescence":
                self.check_quiescence(event, files_by_device)
                self.check_claims(event, files_by_device)
            elif event["kind"] == "history":
                self.check_history(event)
            elif event["kind"] == "comparison" and event["actual"] != event["expected"]:
                self.add_report("comparison", f"{event['subject']}@{event['end']:.0f}", event, f"is {str(event['actual'])[:600]}; expected {event['expected']}")
        return [f"{text} ({count} times)" for count, text in self.reports.values()]


def read_events(path):
    with open(path) as stream:
        return [json.loads(line) for line in stream]


def list_missed_mutants(path):
    """Adds one wrong event to the record at a time, and returns the kinds that cause no new report."""
    checker = Checker(read_events(path))
    reports, end = set(checker.check_record()), checker.events[-1]["end"] + 1
    files = {}
    for event in checker.events:
        if "added" in event and event["device"] == "d000":
            files = {name: version for name, version in files.items() if name not in event["removed"]} | event["added"]
    files = {name: version for name, version in files.items() if not version.startswith("private")}
    live = next(name for name, version in files.items() if version.startswith("m") and not checker.replacers[version])
    old = next(save for version, save in checker.saves.items() if checker.removal_times[version] < end and not checker.may_survive(version, end))
    secret = next(save for save in checker.saves.values() if save["version"].startswith("private") and save["device"] != "d000")
    mutants = {"missing": ("synced", {}, [live]), "a late version": ("listing", {}, [live]), "content": ("listing", {live: "!" + files[live]}, []),
               "replaced": ("synced", {old["path"] + "2": old["version"]}, []), "leak": ("listing", {secret["path"]: secret["version"]}, [])}
    return [name for name, (kind, added, removed) in mutants.items() if set(Checker(read_events(path) + [
        {"kind": kind, "device": "d000", "start": end + 61, "listing_start": end + 61, "end": end + 61, "added": added, "removed": removed}
    ]).check_record()) <= reports]


if __name__ == "__main__":
    checker = Checker(read_events(sys.argv[1]))
    reports = checker.check_record()
    print(dict(checker.counts), *reports, sep="\n")
    sys.exit(1 if reports else 0)
