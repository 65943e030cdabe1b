"""Turns the API's JSON into DataFrames, and DataFrames into what the API takes."""

import datetime
import re
from collections.abc import Iterable, Mapping, Sequence
from numbers import Integral
from typing import Any

import numpy as np
import pandas as pd

from aloof._http import Refused

TIME = "datetime64[ms, UTC]"
_UNFIT = (ValueError, TypeError, NotImplementedError, OverflowError)

Json = dict[str, Any]


def camel(name: str) -> str:
    return re.sub(r"_(.)", lambda letter: letter[1].upper(), name)


def table(rows: Sequence[Json], types: Mapping[str, str]) -> pd.DataFrame:
    """Has these columns even without rows. Each comes from the field of its name in camel case."""
    return pd.DataFrame(
        {
            name: _column([row.get(camel(name)) for row in rows], kind)
            for name, kind in types.items()
        }
    )


def add_named(
    frame: pd.DataFrame, prefix: str, names: Sequence[str], rows: Sequence[Json], kind: str
) -> None:
    """As in a CSV export, only a name that is taken gets the prefix."""
    for name in names:
        title = name
        while title in frame:
            title = prefix + title
        frame[title] = _column([row.get(name) for row in rows], kind)


def _column(values: list[Any], kind: str) -> "pd.Series[Any]":
    if kind == TIME:
        # The parser of pandas 2 knows only the years 1677 to 2262.
        times = np.array([text and text.removesuffix("Z") for text in values], "datetime64[ms]")
        return pd.Series(times).dt.tz_localize("UTC")
    # By way of objects, since a gap would turn 64-bit integers into floats.
    return pd.Series(values, dtype=object).astype(pd.api.types.pandas_dtype(kind))


def id_texts(ids: Iterable[object]) -> list[str]:
    if isinstance(ids, str | bytes | bytearray | pd.DataFrame):
        raise TypeError("Give the ids as a list or a Series, such as frame['id'].")
    texts = []
    for each in ids:
        if isinstance(each, bool) or not isinstance(each, str | Integral):
            raise TypeError(
                f"An id must be an integer or text, not {type(each).__name__}."
                " A float may have lost digits."
            )
        texts.append(str(each))
    return texts


def parquet(frame: pd.DataFrame) -> bytes:
    """A named index becomes a column, which pandas leaves out if it is a range."""
    named = [name for name in frame.index.names if name is not None and name not in frame]
    flat = frame.reset_index(named) if named else frame.copy(deep=False)
    for name, column in flat.items():
        if _mixes_times(column):
            flat[name] = column.astype(object).map(str, na_action="ignore")
    try:
        return flat.to_parquet(index=False)
    except _UNFIT as cause:
        # As text, 1.234 beside "1,5" could be read with the wrong decimal mark.
        unfit = ", ".join(str(name) for name, column in flat.items() if not _fits(column))
        advice = f"Give the cells of {unfit} one type, such as text, or leave that out."
        raise Refused(advice if unfit else str(cause)) from cause


def _fits(column: "pd.Series[Any]") -> bool:
    try:
        column.to_frame("cells").to_parquet(index=False)
    except _UNFIT:
        return False
    return True


def _mixes_times(column: "pd.Series[Any]") -> bool:
    """Arrow would give all the kind of the first, and so drop offsets or hours. Text keeps them."""
    cells = column.cat.categories if column.dtype == "category" else column
    kinds = {_kind(cell) for cell in cells.dropna()} if cells.dtype == object else set()
    return len(kinds) > 1


def _kind(cell: object) -> str:
    if isinstance(cell, datetime.datetime):
        return "local time" if cell.tzinfo is None else "instant"
    return "date" if isinstance(cell, datetime.date) else "other"
