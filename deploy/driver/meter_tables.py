"""The tables that come from the machines' own reports."""

from collections import Counter, defaultdict
from statistics import fmean
from typing import Any

from figures import grid, rank, spread
from plan import Plan
from reports import Report

COUNTERS = {
    "process": "The process",
    "user": "All programs",
    "kernel": "The kernel",
    "disk": "On disk",
    "stolen": "Lost to the host",
    "idle": "Idle",
}


def loads(plan: Plan, nodes: list[Report], night: int, at: float) -> str:
    """All machines, and the largest, the middle and the smallest bank."""
    tried = {node: tries for node in nodes if (tries := node.steps("load", night))}
    banks = sorted(plan.banks, key=lambda bank: -len(plan.banks[bank]))
    groups = {"All": tried} | {
        f"{bank} ({len(plan.banks[bank])})": {
            node: tries for node, tries in tried.items() if node.bank == bank
        }
        for bank in (banks[0], banks[len(banks) // 2], banks[-1])
    }
    head = ["Loads", "Half; 90%; the last", "The last", "Failed", "Begun late, s"]
    return grid(
        [*head, "A loader's CPU s; MiB", *COUNTERS.values()],
        *([name, *load_row(group, at)] for name, group in groups.items() if group),
    )


def load_row(loads: dict[Report, list[dict[str, Any]]], at: float) -> list[object]:
    """The shares are the kernel's counts, up to the time when 90% had ended."""
    ends = {node.name: tries[-1]["ended"] - at for node, tries in loads.items()}
    tries = [each for node in loads.values() for each in node]
    until = at + rank(ends.values(), 0.9)
    return [
        *spread(ends),
        sum(each["status"] != 0 for each in tries),
        f"{max(node[0]['began'] for node in loads.values()) - at:.1f}",
        f"{rank((it['cpu'] for it in tries), 0.5):.1f}; {max(it['mib'] for it in tries)}",
        *(f"{fmean(node.share(it, at, until) for node in loads):.0%}" for it in COUNTERS),
    ]


def burden(everyone: list[Report], since: float, until: float) -> str:
    sizes = Counter(report.bank for report in everyone if report.bank)
    largest = max(sizes, key=sizes.__getitem__, default="")
    kinds: dict[str, list[Report]] = defaultdict(list)
    for report in everyone:
        if not report.bank:
            kind = "Coordinators"
        elif not report.peak("term", since, until):
            kind = "Other nodes"
        else:
            kind = f"Members of {largest if report.bank == largest else 'other banks'}"
        kinds[kind].append(report)
    rows = []
    for kind, reports in sorted(kinds.items()):
        groups = {it.bank: 0 for it in reports}
        for it in reports:
            groups[it.bank] = max(groups[it.bank], it.elections(since, until))
        peaks = (
            max(it.peak(gauge, since, until) for it in reports)
            for gauge in ("own_mib", "host_mib", "threads")
        )
        cpu = spread({it.name: it.seconds("process", since, until) for it in reports})
        stolen = spread({it.name: it.seconds("stolen", since, until) for it in reports})
        rows.append([kind, *cpu, stolen[0], *peaks, sum(groups.values())])
    head = ["Processes", "CPU s: half; 90%; most", "The busiest", "Lost to the host, s"]
    return grid([*head, "Most MiB", "Of its host", "Most threads", "Elections"], *rows)
