"""Reads a server's log."""

import os
import re
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

SETTINGS = Path(__file__).with_name("logging.properties")
LINE = re.compile(r"(?m)^(\d{4}-\S+ \S+) ([A-Z]+) (\S+): (.{,200})")


class Line(NamedTuple):
    at: float
    level: str
    source: str
    text: str


def environment() -> dict[str, str]:
    """For a server that logs its waves. The user's own options come last, and so prevail."""
    options = f"-Djava.util.logging.config.file={SETTINGS} {os.environ.get('ALOOF_JAVA_OPTS', '')}"
    return os.environ | {"ALOOF_JAVA_OPTS": options}


def read(file: Path, since: float) -> Iterator[Line]:
    for when, *rest in LINE.findall(file.read_text(errors="replace")):
        if (at := datetime.fromisoformat(when).timestamp()) >= since:
            yield Line(at, *rest)
