#!/usr/bin/env python3
"""Runs the regression cases in cases.txt on real processes. See docs/testing.md."""

import argparse
import os
import queue
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
CASE_TIMEOUT_SECONDS = 900
PORTS_PER_CASE = 100
RELEASE_COMMITS_BY_VARIABLE = {"RELEASED_BINARY": "95dcd2c", "PROTOCOL_3_BINARY": "ccf6866", "PROTOCOL_4_BINARY": "045537e3"}
# Python also exits with 1 after an uncaught exception, so a violation needs a harness's report.
VIOLATION_PATTERN = re.compile(r"^FAIL  |^WRONG: |\] VIOLATION ", re.MULTILINE)


@dataclass(frozen=True)
class Case:
    group: str
    command: list[str]

    def matches_filter(self, text: str) -> bool:
        return text == self.group or ("/" in text or "_" in text) and text in " ".join(self.command)


def read_cases(filters: list[str]) -> list[Case]:
    lines = (SCRIPT_DIRECTORY / "cases.txt").read_text().splitlines()
    rows = [line.split() for line in lines if line and not line.startswith("#")]
    cases = [Case(row[0], row[1:]) for row in rows]
    return [case for case in cases if not filters or any(map(case.matches_filter, filters))]


def build_release(commit: str) -> str:
    """Returns the launcher of the release `commit`, which it builds from the git history."""
    directory = SCRIPT_DIRECTORY.parent / "target" / f"release-{commit}"
    directory.mkdir(parents=True, exist_ok=True)
    archive = subprocess.check_output(["git", "archive", commit], cwd=SCRIPT_DIRECTORY.parent)
    subprocess.run(["tar", "-xf", "-"], input=archive, cwd=directory, check=True)
    subprocess.run([directory / "bin" / "flette", "--version"], check=True, stdout=subprocess.DEVNULL)
    return str(directory / "bin" / "flette")


def run_script(command: list[str], base_port: int, log_path: Path) -> int:
    work_directory = Path(tempfile.mkdtemp())
    work_directory.chmod(0o755)  # Some scripts run daemons as another user.
    environment = os.environ | {
        "BASE_PORT": str(base_port),
        "FLETTE_NOTIFICATIONS": "off",
        "PYTHONDONTWRITEBYTECODE": "1",
        "TMPDIR": str(work_directory),
    }
    with log_path.open("w") as log:
        process = subprocess.Popen(
            [sys.executable, str(SCRIPT_DIRECTORY / command[0]), *command[1:]],
            env=environment, cwd=work_directory, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        try:
            process.wait(CASE_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            process.send_signal(signal.SIGINT)
            process.wait()
    shutil.rmtree(work_directory, ignore_errors=True)
    return process.returncode


def run_case(case: Case, base_ports: "queue.Queue[int]", log_directory: Path) -> str:
    """Returns "passed", "failed" or, for an expected failure, "skipped"."""
    log_path = log_directory / ("-".join(case.command).replace("/", "-") + ".log")
    base_port, start_time = base_ports.get(), time.monotonic()
    exit_code = run_script(case.command, base_port, log_path)
    base_ports.put(base_port)
    output = log_path.read_text(errors="replace")
    is_violated = exit_code == 1 and VIOLATION_PATTERN.search(output) is not None
    if exit_code != 0 and not is_violated:
        result, description = "failed", f"SETUP FAILED with exit code {exit_code}"
    elif case.group == "race":
        result, description = "skipped", "expected failure" if is_violated else "the race did not occur"
    elif case.group == "open":
        result, description = ("skipped", "expected failure") if is_violated else ("failed", "UNEXPECTED PASS")
    else:
        result, description = ("failed", "VIOLATION") if is_violated else ("passed", "passed")
    details = f"\n{output[-3000:]}" if result == "failed" else ""
    print(f"{time.monotonic() - start_time:4.0f} s  {' '.join(case.command)}: {description}{details}", flush=True)
    return result


def run_main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("filters", nargs="*", help="a group, or a part of a script's path; default: all cases")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 4))
    parser.add_argument("--base-port", type=int, default=10000, help=f"first of {2 * PORTS_PER_CASE} ports per job")
    options = parser.parse_args()
    cases = read_cases(options.filters)
    if not cases:
        parser.error(f"no case matches {options.filters}")
    launcher = os.environ.setdefault("FLETTE_BINARY", str(SCRIPT_DIRECTORY.parent / "bin" / "flette"))
    subprocess.run([launcher, "--version"], check=True, stdout=subprocess.DEVNULL)  # Builds on first use.
    for variable, commit in RELEASE_COMMITS_BY_VARIABLE.items():
        if variable not in os.environ and any(
                variable in (SCRIPT_DIRECTORY / case.command[0]).read_text() for case in cases):
            os.environ[variable] = build_release(commit)
    base_ports: "queue.Queue[int]" = queue.Queue()
    for index in range(2 * options.jobs):
        base_ports.put(options.base_port + index * PORTS_PER_CASE)
    log_directory = Path(tempfile.mkdtemp(prefix="flette-regression-logs-"))
    print(f"{len(cases)} cases; logs in {log_directory}", flush=True)
    with ThreadPoolExecutor(options.jobs) as executor:
        results = list(executor.map(lambda case: run_case(case, base_ports, log_directory), cases))
    print(", ".join(f"{results.count(result)} {result}" for result in ("passed", "failed", "skipped")))
    return 1 if "failed" in results else 0


if __name__ == "__main__":
    sys.exit(run_main())
