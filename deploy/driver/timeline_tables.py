"""The tables that come from `aloof timeline`."""

from collections import defaultdict
from collections.abc import Iterator
from statistics import fmean

from consortium import Json
from figures import grid, rank, spread
from reports import Report

SHARES = {
    "computing": "Computing",
    "sending": "Sending",
    "disk": "On disk",
    "otherPrograms": "Other programs",
    "lostToHost": "Lost to the host",
    "waiting": "Waiting",
}


def mean_shares(shares: list[Json], weights: list[int]) -> list[str]:
    """The six shares, and what the waiting was for."""
    if not shares:
        return [""] * (len(SHARES) + 1)
    causes = {
        cause: fmean([each.get("waitingFor", {}).get(cause, 0) for each in shares], weights)
        for cause in {cause for each in shares for cause in each.get("waitingFor", {})}
    }
    return [
        *(f"{fmean([each[share] for each in shares], weights):.0%}" for share in SHARES),
        ", ".join(f"{name} {part:.0%}" for name, part in sorted(causes.items()) if part >= 0.01),
    ]


def phases(runs: list[Json], asked: float) -> str:
    """Of runs in the order of their ends. A phase that they share is shown once."""
    rows: dict[tuple[str, ...], list[str]] = {}
    for run in runs:
        loads = {phase["name"] for phase in run["timeline"]["phases"] if phase["last"] <= 0}
        for row in phase_rows(run, asked):
            shared = row[0] in loads
            rows.setdefault(
                tuple(row[: 1 if shared else 2]), ["" if shared else run["question"], *row]
            )
    if leader := runs[-1]["timeline"].get("coordinator"):
        rows[()] = ["", "The leading coordinator", "", "", "", *mean_shares([leader], [1])]
    head = ["List", "Phase", "Half; 90%; the last", "The last", "Why", *SHARES.values(), "For"]
    return grid(head, *rows.values())


def phase_rows(run: Json, asked: float) -> Iterator[list[str]]:
    """By machine, over all banks. A timeline counts from the request, this from delivery."""
    finished: dict[str, dict[str, float]] = defaultdict(dict)
    parts: dict[str, list[tuple[Json, int]]] = defaultdict(list)
    for timeline in run["timelines"].values():
        for phase in timeline["phases"]:
            parts[phase["name"]].append((phase, len(timeline["lanes"])))
        for lane in timeline["lanes"]:
            for phase in lane["phases"]:
                finished[phase["name"]][lane["name"]] = asked + phase["finished"]
    for name in sorted(finished, key=lambda name: rank(finished[name].values(), 0.5)):
        slowest = max((phase for phase, _ in parts[name]), key=lambda phase: phase["last"])
        measured = [(it["shares"], lanes) for it, lanes in parts[name] if "shares" in it]
        shares = mean_shares([it for it, _ in measured], [lanes for _, lanes in measured])
        yield [name, *spread(finished[name]), slowest.get("why", ""), *shares]


def agreement(reports: list[Report], run: Json, asked: float, ended: float) -> str:
    """The timeline's shares of the whole run, beside the meter's own reading of /proc."""
    lanes = {
        lane["name"]: lane["shares"]
        for timeline in run["timelines"].values()
        for lane in timeline["lanes"]
        if "shares" in lane
    }
    nodes = [node for node in reports if node.name in lanes]
    if not nodes:
        return "No machine has both a timeline and a report."
    pairs = {
        "The process": (["computing", "sending"], "process"),
        "On disk": (["disk"], "disk"),
        "Idle": (["waiting"], "idle"),
    }
    told = (
        fmean(sum(lanes[node.name][share] for share in shares) for node in nodes)
        for shares, _ in pairs.values()
    )
    metered = (
        fmean(node.share(counter, asked, ended) for node in nodes) for _, counter in pairs.values()
    )
    return grid(
        ["The mean node in the run", *pairs],
        ["By the timeline", *(f"{part:.0%}" for part in told)],
        ["By /proc", *(f"{part:.0%}" for part in metered)],
    )
