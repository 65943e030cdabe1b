"""Samples the kernel's counters for one process and the cores that it may use, until it ends."""

import os
import re
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

PERIOD_SECONDS = 0.5
TICKS_A_SECOND = os.sysconf("SC_CLK_TCK")


class Sample(NamedTuple):
    """Counters since their start, in clock ticks, and then the gauges."""

    at: float
    process: int
    user: int
    kernel: int
    disk: int
    stolen: int
    idle: int
    term: int
    own_mib: int
    threads: int
    host_mib: int


GAUGES = ("own_mib", "threads", "host_mib")


def cpu_ticks(pid: int) -> int:
    user, kernel = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    return int(user) + int(kernel)


def numbers(file: str) -> dict[str, int]:
    return {key: int(n) for key, n in re.findall(r"(?m)^(\w+):\s+(\d+)", Path(file).read_text())}


def raft_term(state: Path) -> int:
    """Rises with each election that a member hears of. 0 for a node that is no member."""
    files = state.glob("raft/log/*/current/raft-meta")
    terms = [term for file in files for term in re.findall(r"term=(\d+)", file.read_text())]
    return max(map(int, terms), default=0)


def sample(pid: int, state: Path) -> Sample:
    cores = {f"cpu{core}" for core in os.sched_getaffinity(pid)}
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    ticks = zip(*(map(int, row[1:9]) for row in rows if row[0] in cores), strict=True)
    user, nice, system, idle, disk, irq, soft, stolen = map(sum, ticks)
    status, memory = numbers(f"/proc/{pid}/status"), numbers("/proc/meminfo")
    return Sample(
        at=round(time.time(), 2),
        process=cpu_ticks(pid),
        user=user + nice,
        kernel=system + irq + soft,
        disk=disk,
        stolen=stolen,
        idle=idle,
        term=raft_term(state),
        own_mib=status["RssAnon"] >> 10,
        threads=status["Threads"],
        host_mib=(memory["MemTotal"] - memory["MemAvailable"]) >> 10,
    )


def read(file: Path) -> Iterator[Sample]:
    # The meter may be in the middle of its last line.
    for line in file.read_text().split("\n")[:-1]:
        at, *rest = line.split()
        yield Sample(float(at), *map(int, rest))


def thin(samples: Iterator[Sample], marks: list[float]) -> list[Sample]:
    """Keeps samples ever further apart after each mark. Each has the peaks since the one before."""
    kept: list[Sample] = []
    passed: list[Sample] = []
    for each in samples:
        passed.append(each)
        since = min((each.at - mark for mark in marks if mark < each.at + 1), default=1e9)
        if not kept or each.at - kept[-1].at >= min(since / 20, 15):
            peaks = {name: max(getattr(it, name) for it in passed) for name in GAUGES}
            kept.append(each._replace(**peaks))
            passed.clear()
    return kept + passed[-1:]


if __name__ == "__main__":
    try:
        while True:
            print(*sample(int(sys.argv[1]), Path(sys.argv[2])), flush=True)
            time.sleep(PERIOD_SECONDS)
    except (FileNotFoundError, ProcessLookupError, KeyError):
        pass  # The process has ended. Until it is reaped, its status lacks only the memory.
