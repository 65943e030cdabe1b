"""A timed trial on many machines, from an unpacked release.

`all` takes the hosts through a first load, a first run, two ordinary nights, the peak, a falling
cut-off, a check of the lists, a night with failures and a restart. Then it prints the table.

The other steps are its parts. After `setup`, copy the release and DIR to every host. Give a
machine's step to all hosts, and the operator's to one, with the same --at:

    machines                 operator
    start --at T             ready --at T
    load --at T
    generate --through N                           spares the loaders that work
    night N --at T           lists N --at T        for N from 1
    stop --at T                                    on those that `victims` names
                             check N
    report >FILE             table FILE...
                             waves FILE...

The hosts need Linux, a JDK 25, Python 3.11 and clocks that agree.
"""

import gzip
import json
import random
import shlex
import sys
import time
from argparse import ArgumentParser, Namespace, RawDescriptionHelpFormatter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import reports
from conductor import FAILING_NIGHT, READY_SECONDS, Conductor
from consortium import CHECKS, Operator
from machine import Steps
from plan import Plan, TrialError, assign_sites, set_up
from table import Table


def parent() -> ArgumentParser:
    return ArgumentParser(add_help=False)


def parser() -> ArgumentParser:
    data = parent()
    data.add_argument(
        "--hosts",
        type=Path,
        required=True,
        help="HOST[:PORT] a line. Repeat one for more processes",
    )
    data.add_argument("--banks", required=True, help="their machines, as 40,20,4 or zipf:50")
    data.add_argument("--coordinators", type=int, default=3, help="the first hosts (default: 3)")
    data.add_argument("--records", type=int, default=25_000_000, help="a machine (25000000)")
    data.add_argument("--days", type=int, default=100, help="that the records span (100)")
    data.add_argument("--workload", default="payments", help="default: payments")
    data.add_argument("--seed", type=int, default=random.randrange(10**6), help="default: new")
    on = parent()
    on.add_argument("--on", action="append", required=True, help="a host, a name or a pattern")
    at = parent()
    at.add_argument("--at", type=float, default=time.time(), help="Unix time (default: now)")
    night = parent()
    night.add_argument("night", type=int)
    night.add_argument("--at", type=int, required=True, help="the delivery, in Unix time")
    since = parent()
    since.add_argument("--since", type=float, default=0, help="only from this Unix time on")
    files = parent()
    files.add_argument("reports", type=Path, nargs="*")
    deadline = parent()
    deadline.add_argument("--deadline", type=int, default=900, help="a run's seconds (900)")
    wait = parent()
    wait.add_argument("--wait", type=int, default=300, help="the seconds for the feeds (300)")

    top = ArgumentParser("trial", description=__doc__, formatter_class=RawDescriptionHelpFormatter)
    steps = top.add_subparsers(dest="step", required=True, metavar="STEP")
    folder = parent()
    folder.add_argument("folder", type=Path, metavar="DIR", help="the trial's folder")

    def step(name: str, does: str, *options: ArgumentParser) -> ArgumentParser:
        return steps.add_parser(name, help=does, description=does, parents=[folder, *options])

    whole = step("all", "the whole trial, in a new DIR", data, wait, deadline)
    whole.add_argument("--nights", type=int, default=FAILING_NIGHT, help="stop after so many")
    whole.add_argument("--pause", type=int, default=90, help="the seconds before a night (90)")
    whole.add_argument("--shell", default="ssh", help="reaches a host (ssh). '' runs all here")
    step("setup", "writes a new DIR, with everyone's keys", data)
    step("start", "starts the processes that don't run", on, at)
    step("stop", "kills them", on, at)
    step("restart", "kills and starts them", on, at)
    step("load", "the first load", on, at)
    step("generate", "writes the coming nights' files", on).add_argument(
        "--through", type=int, required=True, metavar="N", help="the last of those nights"
    )
    delivery = step("night", "gets a day's files ready and delivers them", on, night)
    delivery.add_argument(
        "--keep", action="append", default=[], metavar="BANK", help="expires nothing this night"
    )
    delivery.add_argument(
        "--without", action="append", default=[], metavar="NAME", help="a host's node that is lost"
    )
    step("report", "prints what the machines timed and metered, compressed", on, since)
    step("ready", "waits for all processes, and times their start", at)
    step("lists", "schedules a night, and waits for its lists", night, wait, deadline)
    step("victims", "names a node and a leading gateway to kill")
    check = step("check", "checks a night's lists", deadline)
    check.add_argument("night", type=int)
    check.add_argument("--by", choices=CHECKS, default="cold", help="default: cold")
    step("table", "prints where the time went", files, since)
    step("waves", "prints the logs of the waves, in seconds from --since", files, since)
    return top


def create(given: Namespace) -> Plan:
    sites = assign_sites(given.hosts.read_text().split(), given.coordinators, given.banks)
    folder = given.folder.resolve()
    plan = Plan(
        folder, given.workload, given.seed, given.records, given.days, set_up(folder, sites)
    )
    plan.save()
    return plan


def table_of(plan: Plan, files: list[Path], since: float) -> Table:
    found = reports.read(files or sorted(plan.folder.glob("results/*.report")))
    return Table(plan, list(found), since)


def on_machines(plan: Plan, patterns: list[str], step: Callable[[Steps], object]) -> list[object]:
    """All at once. A machine's failure is named, and stops no other."""

    def attempt(steps: Steps) -> object:
        try:
            return step(steps)
        except (TrialError, OSError) as error:
            raise TrialError(f"{steps.machine.name}: {error}") from error

    machines = plan.matching(patterns)
    if not machines:
        raise TrialError(f"No host or process is called {' or '.join(patterns)}.")
    with ThreadPoolExecutor(len(machines)) as pool:
        return list(pool.map(attempt, [Steps(plan, machine) for machine in machines]))


def main(given: Namespace) -> None:
    plan = create(given) if given.step in ("all", "setup") else Plan.read(given.folder)
    match given.step:
        case "all":
            conductor = Conductor(plan, shlex.split(given.shell))
            try:
                conductor.run(given.nights, given.pause, given.wait, given.deadline)
            finally:
                print(*table_of(plan, [], 0).paragraphs(), sep="\n\n")
        case "setup":
            print(*(f"{each.address} {each.name}" for each in plan.machines), sep="\n")
        case "start" | "stop" | "restart" | "load":
            on_machines(plan, given.on, lambda steps: getattr(steps, given.step)(given.at))
        case "generate":
            on_machines(plan, given.on, lambda it: it.generate_through(given.through))
        case "night":
            options = given.night, given.at, given.without, given.keep
            on_machines(plan, given.on, lambda it: it.night(*options))
        case "report":
            found = on_machines(plan, given.on, lambda it: it.report(given.since))
            lines = (json.dumps(it) + "\n" for it in found)
            sys.stdout.buffer.write(gzip.compress("".join(lines).encode()))
        case "ready":
            Operator(plan).ready(given.at, READY_SECONDS)
        case "lists":
            Operator(plan).lists(given.night, given.at, given.wait, given.deadline)
        case "victims":
            print(*Operator(plan).victims(), sep="\n")
        case "check":
            Operator(plan).check(given.night, given.by, given.deadline)
        case "table":
            print(*table_of(plan, given.reports, given.since).paragraphs(), sep="\n\n")
        case "waves":
            print(*table_of(plan, given.reports, given.since).waves(), sep="\n")


try:
    main(parser().parse_args())
except (TrialError, OSError) as error:
    sys.exit(str(error))
