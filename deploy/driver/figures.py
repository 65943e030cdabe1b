"""Markdown tables, and the half, the 90% and the last."""

from collections.abc import Iterable
from math import ceil


def grid(*rows: Iterable[object]) -> str:
    head, *body = ["| " + " | ".join(map(str, row)) + " |" for row in rows]
    return "\n".join([head, "|" + "---|" * (head.count("|") - 1), *body])


def rank(values: Iterable[float], part: float) -> float:
    """The least value that this part of them don't pass."""
    ordered = sorted(values)
    return ordered[ceil(part * len(ordered)) - 1]


def spread(values: dict[str, float]) -> list[str]:
    """Half, 90% and the last, and who that was."""
    figures = "; ".join(f"{rank(values.values(), part):.1f}" for part in (0.5, 0.9, 1))
    return [figures, max(values, key=lambda name: values[name])]
