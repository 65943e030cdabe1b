"""Prints where a trial's time went, in Markdown."""

import json
from collections import Counter
from collections.abc import Iterator

from consortium import CHECKS, Json, instant
from figures import grid, spread
from meter_tables import burden, loads
from plan import Plan
from reports import Report
from timeline_tables import agreement, phases

REPORTED_WARNINGS = 10

# The unit costs of journal/where-the-time-goes.md, for one core.
STORE_SECONDS_A_ROW = 2 / 250_000
SEARCH_SECONDS_A_RECORD = 3 / 25_000_000
RELAY_SECONDS_A_PAIR_OF_BANKS = 4.5 / 50**2
FIXED_SECONDS = 1.8

PEAK_NIGHT = 4
PEAK_DAYS = 3


class Table:
    def __init__(self, plan: Plan, reports: list[Report], since: float) -> None:
        self.since = since
        self.plan = plan
        self.reports = reports
        self.nodes = [report for report in reports if report.bank]

    def results(self, pattern: str) -> list[Json]:
        files = sorted((self.plan.folder / "results").glob(f"{pattern}.json"))
        results = (json.loads(file.read_text()) for file in files)
        return [result for result in results if result["at"] >= self.since]

    def waves(self) -> Iterator[str]:
        """All processes' lines about waves, in the order of their times."""
        lines = sorted((at, it.name, text) for it in self.reports for at, text in it.waves)
        for at, name, text in lines:
            if at >= self.since:
                yield f"{at - self.since:8.3f} {name} {text}"

    def paragraphs(self) -> Iterator[str]:
        plan = self.plan
        sizes = [len(nodes) for nodes in plan.banks.values()]
        yield (
            f"{plan.records_a_machine * sum(sizes):,} `{plan.workload}` (seed {plan.seed}) in "
            f"banks of {', '.join(map(str, sizes))} machines. "
            f"{len(self.reports)} of {len(plan.machines)} processes reported."
        )
        for number, start in enumerate(self.results("start-*"), 1):
            yield f"## Start {number}: all ready after {start['ended'] - start['at']:.0f} s"
            yield burden(self.reports, start["at"], start["ended"])
        if ends := [
            it for node in self.nodes for it in node.steps("load", 1) if it["at"] >= self.since
        ]:
            at, ended = min(it["at"] for it in ends), max(it["ended"] for it in ends)
            yield f"## The first load: {ended - at:.0f} s"
            yield loads(self.plan, self.nodes, 1, at)
            yield burden(self.reports, at, ended)
        for night in sorted(self.results("night-*"), key=lambda it: it["at"]):
            yield from self.night(night["night"], night["at"], night["runs"])
        for check in self.results("check-*"):
            seconds = (f"`{name}` {it.get('seconds', '?')} s" for name, it in check["runs"].items())
            yield f"## Night {check['night']} against {CHECKS[check['by']]}: {', '.join(seconds)}"
            yield grid(["What", "Found"], *check["found"].items())
        warnings = sum((Counter(report.warnings) for report in self.reports), Counter[str]())
        if warnings:
            yield "## The commonest warnings"
            yield grid(["Warning", "Times"], *warnings.most_common(REPORTED_WARNINGS))

    def night(self, night: int, at: float, runs: list[Json]) -> Iterator[str]:
        runs = sorted(runs, key=lambda run: instant(run["endedAt"]))
        asked, ended = instant(runs[0]["requestedAt"]), instant(runs[-1]["endedAt"])
        whole = all(run["status"] == "committed" for run in runs)
        yield f"## Night {night}: {'' if whole else 'lists are missing after '}{ended - at:.1f} s"
        if night > 1:
            yield self.limit(night)
            yield loads(self.plan, self.nodes, night, at)
        feeds = {
            node.bank: it["ended"] - at for node in self.nodes for it in node.steps("feed", night)
        }
        notes = [f"The schedule began its run after {asked - at:.1f} s."]
        if feeds:
            notes.insert(0, "The feeds were complete after {} s, last {}.".format(*spread(feeds)))
        if late := runs[0].get("lateFeeds"):
            notes.append(f"**It lacks the feeds of {', '.join(late)}.**")
        notes += [
            f"{report.name} was killed after {it['at'] - at:.1f} s."
            for report in self.reports
            for it in report.events
            if it["step"] == "stop" and at <= it["at"] <= ended
        ]
        yield " ".join(notes)
        yield grid(
            ["List", "Status", "Seconds", "Records that left", "MB", "Rounds", "Digest"],
            *(
                [
                    run["question"],
                    f"{run['status']} {run.get('reason', '')}".strip(),
                    f"{instant(run['endedAt']) - at:.1f}",
                    f"{run['disclosedRecords']:,}",
                    f"{run['crossSiteBytes'] / 1e6:.0f}",
                    run["rounds"],
                    run.get("digest", "")[:12],
                ]
                for run in runs
            ),
        )
        last = runs[-1]
        if all("timelines" in run for run in runs):
            yield phases(runs, asked - at)
            yield from (f"{it['name']}: {it['reason']}" for it in last["timeline"]["stragglers"])
            yield agreement(self.nodes, last, asked, ended)
        yield burden(self.reports, at, ended)

    def limit(self, night: int) -> str:
        records = self.plan.records_a_machine
        rows = records // self.plan.days * (PEAK_DAYS if night == PEAK_NIGHT else 1)
        store = rows * STORE_SECONDS_A_ROW
        search = records * SEARCH_SECONDS_A_RECORD
        relay = len(self.plan.banks) ** 2 * RELAY_SECONDS_A_PAIR_OF_BANKS
        return (
            f"The limit for `payments` on one-core machines is about "
            f"{store + max(search, relay) + FIXED_SECONDS:.1f} s: {store:.1f} for three copies of "
            f"{rows:,} arrivals, {search:.1f} for a node's searches beside {relay:.1f} for the "
            f"coordinators' relaying, and {FIXED_SECONDS} for round trips and the commit."
        )
