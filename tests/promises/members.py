"""Crashes, pauses and destroys members of a fleet of processes under load, and has each job judged.

Usage: python3 -m tests.promises.members [SCENARIO ...]
"""

import argparse
import json
import os
import secrets
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from pathlib import Path

ROLES = ("store", "store", "store", "both", "launcher", "launcher")
INDEX, STORE, BOTH, LAUNCHER, FRONT = 0, 2, 3, 4, 5
CLOUD = "--memory 64MiB --concurrency 18 --link 2MiB --kill 1% --slow 1%"
SORT = "--workers 18 --passes 3 --worker-link 2MiB --patience 30s"
MEGABYTES = 300
DOWN_SECONDS = 20
#: What the request logs first show in each pass.
SORTING, MERGING, FINISHING = b"/runs-", b"/merged-", b"/out/part-"


@dataclass(frozen=True)
class Scenario:
    """What strikes in which pass, and in what fleet."""

    strikes: Mapping[bytes, Callable[["Fleet"], None]]
    options: str = "--copies 2 --scratch-buckets 0"
    roles: tuple[str, ...] = ROLES
    must_commit: bool = True


class Fleet:
    """Members on loopback, each with its own folder."""

    def __init__(self, binary: Path, folder: Path, first_port: int, scenario: Scenario) -> None:
        self.binary, self.folder, self.options, roles = binary, folder, scenario.options, scenario.roles
        self.addresses = [f"127.0.0.1:{first_port + member}" for member in range(len(roles))]
        (folder / "list").write_text("".join(f"{a} {role}\n" for a, role in zip(self.addresses, roles, strict=True)))
        (folder / "secret").write_text(secrets.token_hex())
        self.members: dict[int, subprocess.Popen[bytes]] = {}

    def start(self, member: int, *options: str) -> dict[str, str]:
        command = [str(self.binary), "local-cloud", "--listen", self.addresses[member], *CLOUD.split(), *options]
        command += ["--dir", f"objects-{member}", "--fleet", "list", "--secret-file", "secret"]
        command += self.options.split()
        command += ["--request-log", f"requests-{member}", "--invocation-log", f"invocations-{member}"]
        process = self.members[member] = subprocess.Popen(command, cwd=self.folder, stdout=subprocess.PIPE)
        assert process.stdout is not None
        env: dict[str, str] = json.loads(process.stdout.readline())["env"]
        return env

    def kill(self, member: int) -> None:
        with self.members.pop(member) as process:
            process.kill()

    def kill_driver(self) -> None:
        """Kills the member through which the driver on duty last wrote its bulletin."""

        def last_bulletin(member: int) -> float:
            lines = (self.folder / f"requests-{member}").read_text().split("\n")[:-1]
            requests = (json.loads(line) for line in lines if "bulletin.json" in line)
            return max((it["at"] for it in requests if (it["op"], it["status"]) == ("put", 200)), default=0.0)

        host = max(self.members, key=last_bulletin)
        assert last_bulletin(host), "no driver runs in the cloud"
        self.kill(host)

    def crash(self, member: int) -> None:
        self.kill(member)
        time.sleep(DOWN_SECONDS)
        self.start(member)

    def pause(self, member: int) -> None:
        self.members[member].send_signal(signal.SIGSTOP)
        time.sleep(DOWN_SECONDS)
        self.members[member].send_signal(signal.SIGCONT)

    def starve(self, member: int) -> None:
        """Lets it run for a twentieth of the time, until the manifest is written."""
        process = self.members[member]

        def is_committed() -> bool:
            lines = (line for log in self.folder.glob("requests-*") for line in log.read_bytes().splitlines())
            return any(b"/_manifest.json" in line and b'"op":"put"' in line for line in lines)

        def ration() -> None:
            while process.poll() is None and not is_committed():
                for order, seconds in ((signal.SIGSTOP, 0.475), (signal.SIGCONT, 0.025)) * 10:
                    process.send_signal(order)
                    time.sleep(seconds)

        threading.Thread(target=ration, daemon=True).start()

    def lose_two_and_starve_one(self) -> None:
        """The two are neighbours in the list, and so in different groups: no object has both copies on them."""
        self.kill(8)
        self.kill(9)
        self.starve(10)

    def replace(self, member: int) -> None:
        self.kill(member)
        shutil.rmtree(self.folder / f"objects-{member}")
        self.start(member, "--declare-lost")


ONE_COPY = "--copies 1 --scratch-buckets 0"
SCRATCH = "--copies 2 --scratch-buckets 8"
SCENARIOS = {
    "crash-store": Scenario({MERGING: lambda fleet: fleet.crash(STORE)}),
    "crash-index": Scenario({MERGING: lambda fleet: fleet.crash(INDEX)}),
    "crash-launcher": Scenario({MERGING: lambda fleet: fleet.crash(LAUNCHER)}),
    "crash-front": Scenario({MERGING: lambda fleet: fleet.crash(FRONT)}),
    "pause-both": Scenario({MERGING: lambda fleet: fleet.pause(BOTH)}),
    "pause-index": Scenario({MERGING: lambda fleet: fleet.pause(INDEX)}),
    "destroy-launcher": Scenario({MERGING: lambda fleet: fleet.kill(LAUNCHER)}),
    "crash-store-and-drivers": Scenario({MERGING: lambda fleet: fleet.crash(STORE)}),
    "destroy-store": Scenario({MERGING: lambda fleet: fleet.kill(STORE)}),
    "destroy-index": Scenario({MERGING: lambda fleet: fleet.kill(INDEX)}),
    "destroy-both": Scenario({MERGING: lambda fleet: fleet.kill(BOTH)}),
    "empty-store": Scenario({MERGING: lambda fleet: fleet.replace(STORE)}),
    "empty-index": Scenario({MERGING: lambda fleet: fleet.replace(INDEX)}),
    # Scratch buckets keep one copy, so in these the job itself must make up for the store.
    "scratch-destroy-both": Scenario({MERGING: lambda fleet: fleet.kill(BOTH)}, SCRATCH),
    "scratch-pause-both": Scenario({MERGING: lambda fleet: fleet.pause(BOTH)}, SCRATCH),
    "scratch-empty-store": Scenario({MERGING: lambda fleet: fleet.replace(STORE)}, SCRATCH),
    "scratch-destroy-in-each-pass": Scenario(
        {
            SORTING: lambda fleet: fleet.kill(0),
            MERGING: lambda fleet: fleet.kill(2),
            FINISHING: lambda fleet: fleet.kill(4),
        },
        SCRATCH,
        ("both",) * 8,
    ),
    "tls-destroy-the-driver-twice": Scenario(
        {MERGING: Fleet.kill_driver, FINISHING: Fleet.kill_driver}, f"{SCRATCH} --tls", ("both",) * 8
    ),
    # The faults of the terabyte across machines.
    "tls-destroy-two-and-starve-one": Scenario(
        {MERGING: Fleet.lose_two_and_starve_one}, f"{SCRATCH} --tls --stores-per-index 6", ("both",) * 12
    ),
    "one-copy-crash-store": Scenario({MERGING: lambda fleet: fleet.crash(STORE)}, ONE_COPY),
    "one-copy-crash-index": Scenario({MERGING: lambda fleet: fleet.crash(INDEX)}, ONE_COPY),
    "one-copy-pause-index": Scenario({MERGING: lambda fleet: fleet.pause(INDEX)}, ONE_COPY),
    # It takes part of the input with it.
    "one-copy-empty-store": Scenario({MERGING: lambda fleet: fleet.replace(STORE)}, ONE_COPY, must_commit=False),
}


def trial(options: argparse.Namespace, folder: Path, name: str) -> bool:
    binary, seed = options.binary.resolve(), options.seed
    scenario, struck = SCENARIOS[name], True
    fleet = Fleet(binary, folder, options.first_port, scenario)
    checker = [sys.executable, "-m", "tests.promises.fleet"]
    try:
        env = [fleet.start(member) for member in range(len(scenario.roles))][FRONT]
        run = [*checker, "run", str(folder / "job"), "--binary", str(binary), f"--sort-options={SORT}"]
        run += ["--megabytes", str(MEGABYTES), "--seed", str(seed), "--tries", "3", "--driver", options.driver]
        run += ["--kills", "2", "--kill-within", "20"] if name.endswith("drivers") else []
        with subprocess.Popen(run, env={"PATH": os.environ["PATH"], **env}) as job:
            for moment, strike in scenario.strikes.items():
                while job.poll() is None and not any(moment in log.read_bytes() for log in folder.glob("requests-*")):
                    time.sleep(0.2)
                struck &= job.poll() is None
                strike(fleet)
    finally:
        for member in list(fleet.members):
            fleet.kill(member)
    judge = [*checker, "judge", str(folder / "job"), *([] if "pause" in name else ["--lost-machines"])]
    judge += ["--remade"] if SCRATCH in scenario.options else []
    for log in ("requests", "invocations"):
        judge += [f"--{log}", *map(str, folder.glob(f"{log}-*"))]
    verdict = subprocess.run(judge, stdout=subprocess.PIPE, text=True, check=False)
    print(f"{name}: {verdict.stdout}", end="", flush=True)
    return struck and verdict.returncode == 0 and not (scenario.must_commit and "not committed" in verdict.stdout)


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m tests.promises.members", description=__doc__)
    parser.add_argument("scenarios", nargs="*", help=f"any of {', '.join(SCENARIOS)} [default: all]")
    parser.add_argument("--binary", type=Path, default=Path("target/release/skysort"))
    parser.add_argument("--driver", choices=["cloud", "laptop"], default="cloud")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--first-port", type=int, default=11_000, help="below those of outgoing connections")
    options = parser.parse_args()
    failed = False
    for name in options.scenarios or SCENARIOS:
        folder = Path(tempfile.mkdtemp(prefix=f"{name}-"))
        if trial(options, folder, name):
            shutil.rmtree(folder)
        else:
            failed = True
            print(f"FAIL {name} with seed {options.seed}; its record is in {folder}", flush=True)
    return int(failed)


if __name__ == "__main__":
    sys.exit(main())
