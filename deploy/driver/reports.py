"""What the machines reported, by span of time."""

import gzip
import json
from bisect import bisect_left
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path
from typing import Any

from meter import Sample


class Report:
    def __init__(self, fields: dict[str, Any]) -> None:
        self.name: str = fields["name"]
        self.events: list[dict[str, Any]] = fields["events"]
        self.warnings: dict[str, int] = fields["warnings"]
        self.waves: list[tuple[float, str]] = fields["waves"]
        self.samples = [Sample(*sample) for sample in fields["samples"]]
        self.ticks_a_second: int = fields["ticks"]
        self.cores: int = fields["cores"]

    @property
    def bank(self) -> str:
        return self.name.rpartition("-node-")[0]

    def steps(self, step: str, night: int) -> list[dict[str, Any]]:
        return [it for it in self.events if it["step"] == step and it["night"] == night]

    def during(self, since: float, until: float) -> list[Sample]:
        """With the one before and the one after."""
        times = [sample.at for sample in self.samples]
        return self.samples[max(0, bisect_left(times, since) - 1) : bisect_left(times, until) + 1]

    def seconds(self, counter: str, since: float, until: float) -> float:
        """Between two samples a counter rises evenly. At a restart it falls, which is left out."""
        samples = self.during(since, until)
        ticks = 0.0
        for a, b in pairwise(samples):
            inside = max(0, min(b.at, until) - max(a.at, since)) / max(b.at - a.at, 0.01)
            ticks += inside * max(0, getattr(b, counter) - getattr(a, counter))
        return ticks / self.ticks_a_second

    def share(self, counter: str, since: float, until: float) -> float:
        return self.seconds(counter, since, until) / (self.cores * (until - since))

    def peak(self, gauge: str, since: float, until: float) -> int:
        return max((getattr(sample, gauge) for sample in self.during(since, until)), default=0)

    def elections(self, since: float, until: float) -> int:
        terms = [sample.term for sample in self.during(since, until)]
        return max(terms) - terms[0] if terms else 0


def read(files: list[Path]) -> Iterator[Report]:
    for file in files:
        with gzip.open(file, "rt") as lines:
            yield from (Report(json.loads(line)) for line in lines)
