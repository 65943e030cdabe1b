"""The operator's steps. What they find goes to the trial's folder `results`."""

import json
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from typing import Any

from api import BankApi
from machine import sleep_until
from plan import Plan, TrialError, night_date, output_of

POLL_SECONDS = 2
BANKS_AT_ONCE = 16

# A run that ends without a list still prints its JSON.
RUN_ENDS = (0, 1, 2, 3)

CHECKS = {"cold": "a cold run", "rerun": "a rerun", "audit": "an audit"}

Json = dict[str, Any]


def say(progress: str) -> None:
    print(progress, file=sys.stderr)


def instant(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


class Operator:
    def __init__(self, plan: Plan) -> None:
        self.plan = plan
        self.results = plan.folder / "results"
        self.results.mkdir(exist_ok=True)

    def ask(self, *words: str, accepted: tuple[int, ...] = (0,)) -> Json:
        printed = output_of(self.plan.command(*words, "--json"), accepted)
        if not printed:
            raise TrialError(f"{' '.join(words)} printed nothing.")
        return dict(json.loads(printed))

    def save(self, name: str, result: Json) -> None:
        (self.results / f"{name}.json").write_text(json.dumps(result))

    def by_bank(self, path: str) -> Json:
        def ask(bank: str) -> Any:
            return BankApi(self.plan, bank, timeout=30, patience=60).call("GET", path)

        with ThreadPoolExecutor(BANKS_AT_ONCE) as pool:
            return dict(zip(self.plan.banks, pool.map(ask, self.plan.banks), strict=True))

    def ready(self, at: float, seconds: int) -> None:
        """Times a start or restart that began at that time."""
        sleep_until(at + 1)
        output_of(self.plan.command("wait", f"--seconds={seconds}"))
        ended = time.time()
        self.save(f"start-{at:.0f}", {"at": at, "ended": ended})
        say(f"All processes were ready after {ended - at:.0f} s.")

    def lists(self, night: int, at: float, wait: int, deadline: int) -> float:
        """Schedules the night whose files come at that time. Returns the seconds to its lists."""
        self.schedule(night, at, wait, deadline)
        sleep_until(at)
        day = str(night_date(night) - timedelta(days=1))
        while not (started := self.runs_of(day)):
            if time.time() > at + wait + deadline:
                raise TrialError(f"Night {night} has not begun.")
            time.sleep(POLL_SECONDS)
        runs = [self.ask("results", f"--run={it}", "--wait", accepted=RUN_ENDS) for it in started]
        for run in runs:
            run.pop("outliers", None)
        result = {"night": night, "at": at, "runs": runs}
        self.save(f"night-{night}", result)
        for run in runs:
            seconds = instant(run["endedAt"]) - at
            say(f"Night {night}, {run['question']}: {run['status']} after {seconds:.1f} s.")
        for run in runs:
            self.add_timelines(run)
        self.save(f"night-{night}", result)
        return max(instant(run["endedAt"]) for run in runs) - at

    def schedule(self, night: int, at: float, wait: int, deadline: int) -> None:
        """The night falls due as the files come, and lags as far as the records' calendar."""
        due = datetime.fromtimestamp(at, UTC)
        options = [
            f"--at={due:%T}",
            f"--wait-until={due + timedelta(seconds=wait):%T}",
            "--zone=UTC",
            f"--lag-days={(due.date() - night_date(night)).days}",
            f"--deadline={deadline}s",
        ]
        said = output_of(self.plan.command("schedule", *options))
        if f"The next run is at {due:%F}" not in said:
            raise TrialError(f"Night {night} was scheduled after its time. Give it longer notice.")

    def runs_of(self, feed_day: str) -> list[str]:
        runs = self.ask("runs", "--limit=2")["runs"]
        return [run["run"] for run in reversed(runs) if run.get("feedDay") == feed_day]

    def add_timelines(self, run: Json) -> None:
        run["timeline"] = self.ask("timeline", f"--run={run['run']}")
        run["timelines"] = self.by_bank(f"/v1/runs/{run['run']}/timeline/machines")
        for timeline in (run["timeline"], *run["timelines"].values()):
            for lane in timeline["lanes"]:
                lane.pop("tracks", None)

    def victims(self) -> list[str]:
        """A node from the middle of the first bank, and the second bank's leading gateway."""
        first = next(iter(self.plan.banks.values()))
        seats = [
            seat for bank in self.ask("status")["banks"][1:2] for seat in bank["members"].items()
        ]
        return [first[len(first) // 2].name, *(name for name, state in seats if state == "leader")]

    def night(self, number: int) -> Json:
        file = self.results / f"night-{number}.json"
        if not file.exists():
            raise TrialError(f"Night {number} has no lists.")
        return dict(json.loads(file.read_text()))

    def check(self, night: int, means: str, deadline: int) -> None:
        """Checks all of a night's lists by one of the `CHECKS`."""
        runs = {run["question"]: run for run in self.night(night)["runs"]}
        limit = f"--deadline={deadline}s"
        at = time.time()
        if means == "audit":
            again = {
                name: self.ask("audit", f"--run={run['run']}", limit, accepted=RUN_ENDS)
                for name, run in runs.items()
            }
            found = {f"The audit of `{name}`": audit["status"] for name, audit in again.items()}
        else:
            options = [f"--question={question_of(run)}" for run in runs.values()]
            options += [f"--snapshot={runs['full']['snapshot']}", *["--cold"] * (means == "cold")]
            group = self.ask("run", limit, *options, accepted=RUN_ENDS)
            again = {name: group.get("lists", {}).get(name, group) for name in runs}
            found = dict(row for name in runs for row in self.compared(runs[name], again[name]))
        for run in again.values():
            run.pop("outliers", None)
        result = {"night": night, "by": means, "at": at, "runs": again, "found": found}
        self.save(f"check-{night}-{means}", result)
        if set(found.values()) - {"equal", "passed"}:
            raise TrialError(f"Night {night} is not confirmed by {CHECKS[means]}: {found}")
        say(f"Night {night} is confirmed by {CHECKS[means]}.")

    def compared(self, run: Json, again: Json) -> Iterator[tuple[str, str]]:
        yield f"The list `{run['question']}`", compare(run.get("digest"), again.get("digest"))
        if run.get("perBank") and "digest" in run and "digest" in again:
            yield "The banks' own lists", compare(self.own_lists(run), self.own_lists(again))

    def own_lists(self, run: Json) -> Json:
        lists = self.by_bank(f"/v1/results/{run['run']}/own")
        return {
            bank: [(row["id"], row["score"]) for row in own["outliers"]]
            for bank, own in lists.items()
        }


def question_of(run: Json) -> str:
    """With its window, since a bare name has the newest night's."""
    names = {"since": "since", "until": "until", "late": "late", "after": "after"}
    names["perBank"] = "per-bank"
    settings = ",".join(f"{name}={run[field]}" for field, name in names.items() if run.get(field))
    return f"{run['question']}:{settings}".rstrip(":")


def compare(nights: object, cold: object) -> str:
    return "missing" if nights is None or cold is None else "equal" if nights == cold else "DIFFERS"
