"""A trial's folder: its machines, its data's description, and the cluster's keys."""

import json
import os
import subprocess
from collections import Counter
from dataclasses import asdict, dataclass
from datetime import date, timedelta
from fnmatch import fnmatch
from functools import cached_property
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
ALOOF = ["bash", os.environ.get("ALOOF", str(ROOT / "aloof"))]

FIRST_PORT = 7400
PORTS_A_PROCESS = 3

# The generator's calendar: docs/workloads.md.
FIRST_NIGHT = date(2010, 1, 1)


class TrialError(Exception):
    """Ends a step with its message."""


def night_date(night: int) -> date:
    """The midnight at which that night's records end."""
    return FIRST_NIGHT + timedelta(days=night - 1)


@dataclass(frozen=True)
class Machine:
    """One process. A host may have several."""

    address: str
    role: str
    name: str

    @property
    def host(self) -> str:
        return self.address.rpartition(":")[0]

    @property
    def port(self) -> int:
        return int(self.address.rpartition(":")[2])

    @property
    def bank(self) -> str:
        """Empty for a coordinator."""
        return self.name.rpartition("-node-")[0]


@dataclass(frozen=True)
class Plan:
    folder: Path
    workload: str
    seed: int
    records_a_machine: int
    days: int
    machines: list[Machine]

    @staticmethod
    def read(folder: Path) -> "Plan":
        if not (folder / "trial.json").exists():
            raise TrialError(f"{folder} holds no trial. Its setup step makes one.")
        saved = json.loads((folder / "trial.json").read_text())
        machines = [Machine(**machine) for machine in saved.pop("machines")]
        return Plan(folder.resolve(), machines=machines, **saved)

    def save(self) -> None:
        fields = asdict(self)
        del fields["folder"]
        (self.folder / "trial.json").write_text(json.dumps(fields))

    @property
    def cluster(self) -> Path:
        return self.folder / "cluster"

    @cached_property
    def banks(self) -> dict[str, list[Machine]]:
        names = sorted({machine.bank for machine in self.machines} - {""})
        return {name: [each for each in self.machines if each.bank == name] for name in names}

    def matching(self, patterns: list[str]) -> list[Machine]:
        """Those whose host or name fits a shell pattern."""
        return [
            machine
            for machine in self.machines
            if any(fnmatch(machine.host, it) or fnmatch(machine.name, it) for it in patterns)
        ]

    def records_of(self, node: Machine) -> list[str]:
        """The generator's arguments for a node's equal part of its bank."""
        sizes = [len(nodes) for nodes in self.banks.values()]
        own = self.banks[node.bank]
        return [
            self.workload,
            f"--seed={self.seed}",
            f"--records={self.records_a_machine * sum(sizes)}",
            f"--days={self.days}",
            f"--banks={len(sizes)}",
            f"--weights={','.join(map(str, sizes))}",
            f"--bank={node.bank}",
            f"--slice={own.index(node) + 1}/{len(own)}",
        ]

    def command(self, name: str, *options: str) -> list[str]:
        return [*ALOOF, name, f"--cluster={self.cluster}", *options]


def output_of(command: list[str], accepted: tuple[int, ...] = (0,)) -> str:
    done = subprocess.run(command, capture_output=True, text=True, stdin=subprocess.DEVNULL)
    if done.returncode not in accepted:
        raise TrialError(
            f"{' '.join(command[len(ALOOF) :])} ended with {done.returncode}: {done.stderr}"
        )
    return done.stdout


def zipf(nodes: int, banks: int) -> list[int]:
    """Sizes in proportion to 1, 1/2, 1/3 and so on, rounded by the largest remainders."""
    unit = nodes / sum(1 / rank for rank in range(1, banks + 1))
    exact = [unit / rank for rank in range(1, banks + 1)]
    sizes = [int(size) for size in exact]
    for bank in sorted(range(banks), key=lambda it: sizes[it] - exact[it])[: nodes - sum(sizes)]:
        sizes[bank] += 1
    return sizes


def bank_sizes(text: str, nodes: int) -> list[int]:
    words = text.removeprefix("zipf:").split(",")
    if not all(word.isdecimal() and int(word) > 0 for word in words):
        raise TrialError(f"--banks is like 40,20,4 or zipf:50, not '{text}'.")
    sizes = zipf(nodes, int(words[0])) if text.startswith("zipf:") else list(map(int, words))
    if sum(sizes) != nodes or min(sizes) < 1:
        raise TrialError(f"The hosts leave {nodes} nodes, which can't be the banks {text}.")
    return sizes


def assign_sites(hosts: list[str], coordinators: int, banks: str) -> list[str]:
    """The lines of a hosts file for `aloof setup`. A repeated host takes its next ports."""
    sites = ["coordinator"] * coordinators
    for number, size in enumerate(bank_sizes(banks, len(hosts) - coordinators), 1):
        sites += [f"bank-{number:02}"] * size
    seen: Counter[str] = Counter()
    lines = []
    for entry, site in zip(hosts, sites, strict=True):
        host, _, port = entry.partition(":")
        lines.append(f"{host}:{int(port or FIRST_PORT) + PORTS_A_PROCESS * seen[entry]} {site}\n")
        seen[entry] += 1
    return lines


def set_up(folder: Path, sites: list[str]) -> list[Machine]:
    """Makes the folder, with the cluster's keys and configs."""
    if folder.exists():
        raise TrialError(f"{folder} exists. A trial needs a new folder.")
    folder.mkdir(parents=True)
    (folder / "hosts").write_text("".join(sites))
    printed = output_of([*ALOOF, "setup", "trial", f"{folder}/cluster", f"--hosts={folder}/hosts"])
    return [Machine(*line.split()) for line in printed.splitlines()]
