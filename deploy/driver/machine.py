"""One machine's steps. What they time goes to its file of events."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from datetime import timedelta
from pathlib import Path
from typing import Any

import logs
import meter
from feed import Feed
from plan import ALOOF, Machine, Plan, TrialError, night_date, output_of

REPORTED_WARNINGS = 8


def sleep_until(at: float) -> None:
    time.sleep(max(0, at - time.time()))


def load_key(night: int, node: Machine) -> str:
    return f"night-{night}-{node.name}"


class Steps:
    def __init__(self, plan: Plan, machine: Machine) -> None:
        self.plan = plan
        self.machine = machine
        self.folder = plan.folder / "machines" / machine.name
        self.folder.mkdir(parents=True, exist_ok=True)

    def record(self, step: str, **fields: object) -> None:
        with open(self.folder / "events", "a") as events:
            print(json.dumps({"step": step, **fields}), file=events)

    def events(self) -> list[dict[str, Any]]:
        file = self.folder / "events"
        return list(map(json.loads, file.read_text().splitlines())) if file.exists() else []

    def launch(self, command: list[str], log: str, **options: Any) -> subprocess.Popen[bytes]:
        with open(self.folder / log, "a") as out:
            return subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=out, stderr=out, **options
            )

    def pid(self) -> int | None:
        """The id may since have gone to another process, but only ours writes to the log."""
        try:
            pid = int((self.folder / "pid").read_text())
            return pid if (self.folder / "log").samefile(f"/proc/{pid}/fd/1") else None
        except OSError:
            return None

    def start(self, at: float) -> None:
        sleep_until(at)
        if self.pid() is None:
            config = self.plan.cluster / "config" / f"{self.machine.name}.conf"
            state = self.folder / "state"
            server = [*ALOOF, self.machine.role, str(config), f"--data={state}"]
            pid = self.launch(server, "log", start_new_session=True, env=logs.environment()).pid
            (self.folder / "pid").write_text(f"{pid}\n")
            sampler = [sys.executable, "-B", meter.__file__, str(pid), str(state)]
            self.launch(sampler, "meter", start_new_session=True)
            self.record("start", at=time.time())

    def stop(self, at: float) -> None:
        sleep_until(at)
        if pid := self.pid():
            self.record("stop", at=time.time())
            os.kill(pid, signal.SIGKILL)
            # Its files close after its memory is freed, and its lock and ports with them.
            while len(list(Path(f"/proc/{pid}/task").glob("*"))) > 1 or self.pid():
                time.sleep(0.05)

    def restart(self, at: float) -> None:
        self.stop(at)
        self.start(at)

    def load(self, at: float) -> None:
        """The first load. A repeat passes over the machines that have had theirs."""
        done = any(it["step"] == "load" and it["status"] == 0 for it in self.events())
        if self.machine.bank and not done:
            sleep_until(at)
            records = self.plan.records_of(self.machine)
            command = self.plan.command("ingest", "--generate", *records)
            self.finish(self.launch(command, "loads"), 1, at)

    def day(self, night: int) -> Path:
        return self.folder / f"night-{night}"

    def generate_through(self, last: int) -> None:
        if self.machine.bank:
            loaded = max((it["night"] for it in self.events() if it["step"] == "load"), default=1)
            for night in range(loaded + 1, last + 1):
                self.generate(night)

    def generate(self, night: int) -> None:
        """Writes that night's file, unless it is there."""
        done = self.day(night) / "generated"
        if not done.exists():
            shutil.rmtree(self.day(night), ignore_errors=True)
            records = self.plan.records_of(self.machine)
            arrivals = [f"--night={night}", "--arrivals", "--times", f"--out={self.day(night)}"]
            done.write_text(output_of([*ALOOF, "generate", *records, *arrivals]))

    def night(self, night: int, at: float, without: list[str], keep: list[str]) -> None:
        """Gets ready, and delivers that night's file at that time. The first night has none."""
        if not self.machine.bank:
            self.record("ready", night=night, at=at, ready=time.time())
            return
        nodes = [it for it in self.plan.banks[self.machine.bank] if it.name not in without]
        # A large bank's last machine is no Raft member, so it has time for the bank's errands.
        feed = None
        if self.machine == nodes[-1]:
            bank = f"--bank={self.machine.bank}"
            output_of(self.plan.command("policy", bank, "--grant-night"))
            feed = Feed(self.plan, self.machine.bank)
        expires = feed is not None and self.machine.bank not in keep
        loader = self.stand_by(night, expires) if night > 1 else None
        self.record("ready", night=night, at=at, ready=time.time())
        if feed:
            sleep_until(at - 2)
            feed.newest_keys(1)  # Shakes hands ahead.
        sleep_until(at)
        if loader:
            self.finish(loader, night, at)
        if feed:
            keys = {load_key(night, node) for node in nodes if loader}
            feed.complete(str(night_date(night) - timedelta(days=1)), keys)
            self.record("feed", night=night, at=at, ended=time.time())
        if loader:
            shutil.rmtree(self.day(night))

    def stand_by(self, night: int, expires: bool) -> subprocess.Popen[bytes]:
        self.generate(night)
        day = self.day(night)
        (day / "delivered").unlink(missing_ok=True)
        options = [
            f"--bank={self.machine.bank}",
            f"--key={load_key(night, self.machine)}",
            "--time-column=time",
            f"--wait-for={day}/delivered",
            *re.findall("--accept-drift", (day / "generated").read_text()),
            *map(str, day.glob("*.parquet")),
        ]
        if expires:
            options.append(f"--expire-before={night_date(night) - timedelta(self.plan.days)}")
        log = self.folder / "loads"
        log.touch()
        before = log.stat().st_size
        loader = self.launch(self.plan.command("ingest", *options), "loads")
        while b"Waiting for" not in log.read_bytes()[before:]:
            if loader.poll() is not None:
                raise TrialError(f"The loader ended early. See {log}.")
            time.sleep(0.2)
        return loader

    def finish(self, loader: subprocess.Popen[bytes], night: int, at: float) -> None:
        """Delivers the file, if the loader waits for one, and times the rest of the load."""
        used = meter.cpu_ticks(loader.pid) / meter.TICKS_A_SECOND
        began = time.time()
        if night > 1:
            (self.day(night) / "delivered").touch()
        _, status, usage = os.wait4(loader.pid, 0)
        loader.returncode = os.waitstatus_to_exitcode(status)
        self.record(
            "load",
            night=night,
            at=at,
            began=began,
            ended=time.time(),
            status=loader.returncode,
            cpu=usage.ru_utime + usage.ru_stime - used,
            mib=usage.ru_maxrss >> 10,
        )
        if loader.returncode:
            printed = (self.folder / "loads").read_text().strip().rpartition("\n")[2]
            raise TrialError(f"The load ended with {loader.returncode}: {printed}")

    def report(self, since: float) -> dict[str, Any]:
        """Compressed, that of six nights took under 20 KB, apart from a gateway's waves."""
        events = [event for event in self.events() if event["at"] >= since]
        samples = (it for it in meter.read(self.folder / "meter") if it.at >= since)
        lines = list(logs.read(self.folder / "log", since))
        warnings = (
            f"{it.level} {it.source}: {it.text}"
            for it in lines
            if it.level in ("WARNING", "SEVERE")
        )
        kinds = Counter(re.sub(r"[0-9a-f]{8,}|\d+", "N", warning) for warning in warnings)
        return {
            "name": self.machine.name,
            "events": events,
            "samples": meter.thin(samples, [it["at"] for it in events]),
            "ticks": meter.TICKS_A_SECOND,
            "cores": len(os.sched_getaffinity(0)),
            "warnings": dict(kinds.most_common(REPORTED_WARNINGS)),
            "waves": [(it.at, it.text) for it in lines if it.source.startswith("aloof.solve")],
        }
