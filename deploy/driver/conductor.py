"""Takes all hosts through a whole trial."""

import shlex
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from consortium import Operator
from plan import ROOT, Plan, TrialError

# In `payments`, night 4 is the peak, and on night 5 the cut-off falls.
CHECKED_NIGHT = 5
FAILING_NIGHT = 6

COPIES_AT_ONCE = 16
READY_SECONDS = 600


class Conductor:
    def __init__(self, plan: Plan, shell: list[str]) -> None:
        """`shell` takes a host and a command, as ssh does. Without one, all run here."""
        self.plan = plan
        self.shell = shell
        self.operator = Operator(plan)
        self.hosts = list(dict.fromkeys(machine.host for machine in plan.machines))

    def on(self, host: str, *command: str) -> list[str]:
        return [*self.shell, host, shlex.join(command)] if self.shell else list(command)

    def copy_to(self, host: str) -> None:
        """A host that has the trial's folder is this one, or shares its disk."""
        folder = str(self.plan.folder)
        if subprocess.call(self.on(host, "test", "-e", folder), stdin=subprocess.DEVNULL):
            pack = shlex.join(["tar", "-cP", str(ROOT), folder])
            unpack = shlex.join(self.on(host, "tar", "-xP"))
            if subprocess.call(f"{pack} | {unpack}", shell=True):
                raise TrialError(f"The release could not be copied to {host}.")

    def step(self, host: str, name: str, *options: str) -> list[str]:
        return self.on(host, f"{ROOT}/deploy/trial", name, str(self.plan.folder), *options)

    def begin(self, name: str, *options: str) -> list[subprocess.Popen[bytes]]:
        return [
            subprocess.Popen(self.step(it, name, f"--on={it}", *options), stdin=subprocess.DEVNULL)
            for it in self.hosts
        ]

    def everywhere(self, name: str, *options: str) -> None:
        join(name, self.begin(name, *options))

    def start(self, step: str) -> None:
        at = time.time()
        self.everywhere(step)
        self.operator.ready(at, READY_SECONDS)

    def kill(self, names: list[str], at: float) -> list[subprocess.Popen[bytes]]:
        return [
            subprocess.Popen(
                self.step(victim.host, "stop", f"--on={victim.name}", f"--at={at}"),
                stdin=subprocess.DEVNULL,
            )
            for victim in self.plan.matching(names)
        ]

    def fetch_report(self, host: str) -> None:
        with open(self.operator.results / f"{host}.report", "wb") as file:
            command = self.step(host, "report", f"--on={host}")
            subprocess.call(command, stdin=subprocess.DEVNULL, stdout=file)

    def run(self, nights: int, pause: int, wait: int, deadline: int) -> None:
        with ThreadPoolExecutor(COPIES_AT_ONCE) as pool:
            list(pool.map(self.copy_to, self.hosts))
            try:
                self.start("start")
                self.everywhere("load", f"--at={time.time()}")
                self.everywhere("generate", f"--through={nights}")
                self.nights(nights, pause, wait, deadline)
                self.start("restart")
            finally:
                list(pool.map(self.fetch_report, self.hosts))
                self.everywhere("stop")

    def nights(self, count: int, pause: int, wait: int, deadline: int) -> None:
        seconds: list[float] = []
        for night in range(1, count + 1):
            victims = self.operator.victims() if night == FAILING_NIGHT else []
            at = int(time.time()) + pause
            steps = self.begin("night", str(night), f"--at={at}")
            if victims:
                # Two thirds into an ordinary night, the loads are over and the run is not.
                steps += self.kill(victims, at + min(seconds[1:]) * 2 / 3)
            try:
                seconds.append(self.operator.lists(night, at, wait, deadline))
            finally:
                join("night", steps)
            if night == min(count, CHECKED_NIGHT):
                self.operator.check(night, "cold", deadline)
                self.operator.check(night, "audit", deadline)


def join(step: str, processes: list[subprocess.Popen[bytes]]) -> None:
    if failed := sum(process.wait() != 0 for process in processes):
        raise TrialError(f"The step {step} failed on {failed} hosts.")
