"""The client's operations."""

import json
import os
import time
import uuid
import warnings
from collections.abc import Iterable, Iterator, Sequence
from http import HTTPStatus
from typing import Any, Literal, Required, Self, TypedDict
from urllib.parse import quote

import pandas as pd

from aloof._frames import TIME, Json, add_named, camel, id_texts, parquet, table
from aloof._http import AloofError, Conflict, Gateways, Refused, Unavailable

Verdict = Literal["fraud", "benign", "bad-data"]

_PAGE_ROWS = 1000
_BATCH_IDS = 1000
_BATCH_BYTES = 16_000
_POLL_SECONDS = 0.5


class Receipt(TypedDict, total=False):
    """What a load, a deletion or an undo did, as the API names it."""

    status: Required[Literal["committed", "checked"]]
    rows: Required[int]
    new: int
    replaced: int
    deleted: int
    passedOver: int
    repeated: bool
    key: str
    position: int
    etag: str
    warnings: list[str]


class Client:
    """One token's view of one bank.

    Args:
        gateways: The address of one of the bank's gateways, or of several to try in turn.
        token: A personal token. By default that in ALOOF_TOKEN.
        ca: A file with the authority that verifies the gateways. By default the system's.
        patience: For how many seconds to repeat a request that meets a passing fault.
    """

    def __init__(
        self,
        gateways: str | Sequence[str],
        token: str | None = None,
        *,
        ca: str | os.PathLike[str] | None = None,
        patience: float = 60,
    ) -> None:
        token = token or os.environ.get("ALOOF_TOKEN")
        if not token:
            raise ValueError("Give a token, or set ALOOF_TOKEN.")
        origins = [gateways] if isinstance(gateways, str) else gateways
        self._gateways = Gateways(origins, token, ca, patience)
        self._ids = ""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._gateways.close()

    def schema(self) -> dict[str, Any]:
        """The kind of `ids`, the `features` and the `attributes` in force."""
        return dict(self._gateways.call("GET", "/v1/schema"))

    def load(
        self,
        records: pd.DataFrame,
        *,
        id_column: str | None = None,
        time_column: str | None = None,
        key: str | None = None,
        if_match: str | None = None,
        **options: str | int | bool,
    ) -> Receipt:
        """Loads all the records or none, replacing stored ones with the same ids.

        The options are those of `aloof ingest`, such as `accept_drift=True`. A repeat under the
        same `key` changes nothing. With the etag of an earlier receipt as `if_match`, the load
        gives way to any change of its ids since then.
        """
        query = {"id_column": id_column, "time_column": time_column, **options}
        return self._upload("/v1/loads", records, key, if_match, query)

    def delete(
        self,
        ids: Iterable[int | str],
        *,
        key: str | None = None,
        if_match: str | None = None,
        **options: str | int | bool,
    ) -> Receipt:
        """Removes these records from later snapshots. Unknown ids are no error.

        The options are those of `aloof delete`, such as `verbatim_ids=True`.
        """
        frame = table([{"id": each} for each in id_texts(ids)], {"id": self._id_type})
        return self._upload("/v1/deletions", frame, key, if_match, options)

    def undo(self, key: str) -> Receipt:
        """Takes back the load or deletion with this key."""
        receipt: Receipt = self._gateways.call(
            "POST", "/v1/undo", {"key": key}, if_match=self._etag()
        )
        return receipt

    def run(self, **question: str | int) -> str:
        """Starts a run, such as with `top=200`, waits until it is committed, and returns its id."""
        body = {camel(name): value for name, value in question.items()}
        run = self._gateways.call("POST", "/v1/runs", {"key": uuid.uuid4().hex}, json=body)
        while run["status"] == "running":
            time.sleep(_POLL_SECONDS)
            try:
                run = self._gateways.call("GET", f"/v1/runs/{run['run']}", exists=True)
            except AloofError as cause:
                lost = f"Run {run['run']} has started, but can't be followed. {cause}"
                raise Unavailable(lost, cause.status) from cause
        if run["status"] != "committed":
            raise AloofError(f"Run {run['run']} is {run['status']}. {run.get('reason', '')}")
        return str(run["run"])

    def timeline(self, run: str | int = "latest", *, machines: bool = False) -> pd.DataFrame:
        """When each phase of a run ended, by bank or by this bank's machines, and who was last.

        Times are seconds from the run's request. The frame's `attrs["timeline"]` has all the rest.
        """
        path = f"/v1/runs/{quote(str(run), safe='')}/timeline{'/machines' if machines else ''}"
        timeline = self._gateways.call("GET", path)
        times = dict.fromkeys(["began", "half", "ninety", "last"], "float64")
        shares = ["computing", "sending", "disk", "other_programs", "lost_to_host", "waiting"]
        frame = table(
            [phase | phase.get("shares", {}) for phase in timeline["phases"]],
            {"name": "string", **times, "last_one": "string", "why": "string"}
            | dict.fromkeys(shares, "float64"),
        )
        frame.attrs["timeline"] = timeline
        return frame

    def outliers(self, run: str | int = "latest", **filters: str | bool) -> pd.DataFrame:
        """A list, with the times, attributes, values and verdicts of the bank's own records.

        The filters are those of the export, such as `bank="north"` or `verdict="none"`. The frame's
        `attrs["run"]` describes the run.
        """
        review = self._gateways.call("GET", _result(run, "export"), {**filters, "format": "json"})
        _warn_about(review["run"])
        _warn_of_lack(review, stacklevel=3)
        rows = review["rows"]
        frame = table(
            [{**row, **row.get("verdict", {})} for row in rows],
            {
                "rank": "Int64",
                "bank": "string",
                "id": self._id_type,
                "score": "float64",
                "change": "string",
                "own_bank_score": "float64",
                "verdict": "string",
                "note": "string",
                "verdict_revision": "Int64",
                "time": TIME,
            },
        )
        if "after" in review["run"]:
            frame["late"] = pd.Series([row.get("late", False) for row in rows], dtype="bool")
        _add_stored(frame, review, rows)
        frame.attrs["run"] = review["run"]
        return frame

    def cases(self, by: str, run: str | int = "latest", **filters: str | bool) -> pd.DataFrame:
        """The bank's listed records, grouped by an attribute. The largest case comes first."""
        # A new list may become the latest between two pages, or before the verdict.
        summary = self._gateways.call("GET", f"/v1/runs/{quote(str(run), safe='')}")
        _warn_about(summary)
        rows = self._pages(
            _result(summary["run"], "cases"), "cases", "value", {**filters, "by": by}
        )
        kinds = {"fraud": "fraud", "benign": "benign", "badData": "bad-data"}
        return table(
            [
                row
                | {name: row["verdicts"].get(kind, 0) for name, kind in kinds.items()}
                | {"run": summary["run"], "attribute": by}
                for row in rows
            ],
            {
                "attribute": "string",
                "value": "string",
                "records": "int64",
                "rank": "int64",
                "score": "float64",
                "fraud": "int64",
                "benign": "int64",
                "bad_data": "int64",
                "run": "string",
                "etag": "string",
            },
        )

    def scores(
        self,
        ids: Iterable[int | str],
        *,
        snapshot: int | None = None,
        neighbors: int | None = None,
        neighbors_before: str | None = None,
    ) -> pd.DataFrame:
        """The exact pooled scores of own records, all on one snapshot. Each record is disclosed.

        The frame has a row for each given id, and the snapshot's version as `attrs["snapshot"]`.
        An error after some records have left is no `Refused`, and has their `scores`.
        """
        texts, id_type = id_texts(ids), self._id_type
        scores: dict[str, float | None] = {}

        def so_far() -> pd.DataFrame:
            rows = [{"id": each, "score": scores[each]} for each in texts if each in scores]
            frame = table(rows, {"id": id_type, "score": "float64"})
            frame.attrs["snapshot"] = snapshot
            return frame

        for batch in _batches(dict.fromkeys(texts)):
            question: dict[str, object] = {
                "ids": batch,
                "snapshot": snapshot,
                "neighbors": neighbors,
            }
            if neighbors_before:
                question["neighborsBefore"] = neighbors_before
            try:
                answer = self._gateways.call("POST", "/v1/scores/batch", json=question)
            except AloofError as cause:
                if not scores:
                    raise
                kind = Unavailable if isinstance(cause, Unavailable) else AloofError
                error = kind(
                    f"{cause} This error's `scores` has the first {len(scores)}.", cause.status
                )
                error.scores = so_far()
                raise error from cause
            snapshot = answer.get("snapshot", snapshot)
            found = {row["id"]: row.get("score") for row in answer["scores"]}
            scores |= {each: found[each] for each in batch}
        frame = so_far()
        if unknown := frame["score"].isna().sum():
            warnings.warn(f"{unknown} of the ids are not stored, and score NaN.", stacklevel=2)
        return frame

    def find(
        self, attribute: str, value: str, since: str | None = None, until: str | None = None
    ) -> pd.DataFrame:
        """The bank's stored records with an attribute's value: the newest 10,000, newest first."""
        times = {name: time for name, time in {"since": since, "until": until}.items() if time}
        query = {"attribute": attribute, "value": value, **times, "format": "json"}
        found = self._gateways.call("GET", "/v1/find/export", query)
        if found["total"] > len(found["records"]):
            warnings.warn(f"These are the newest of {found['total']:,} records.", stacklevel=2)
        return self._stored(found, found["records"], {})

    def neighbors(self, id_: str | int, count: int = 50) -> pd.DataFrame:
        """A record's nearest in its own bank, nearest first."""
        query = {"id": id_texts([id_])[0], "count": count, "format": "json"}
        found = self._gateways.call("GET", "/v1/neighbors/export", query)
        return self._stored(found, found["neighbors"], {"distance": "float64"})

    def _stored(self, found: Json, rows: list[Json], more: dict[str, str]) -> pd.DataFrame:
        frame = table(
            [{**row, **row.get("verdict", {})} for row in rows],
            {"id": self._id_type, **more, "verdict": "string", "note": "string"}
            | {"verdict_revision": "Int64", "time": TIME},
        )
        _add_stored(frame, found, rows)
        return frame

    def verdicts(self) -> pd.DataFrame:
        """All of the bank's verdicts, also on records that are no longer listed or stored."""
        rows = self._pages("/v1/verdicts", "verdicts", "id", {})
        return table(
            [{**row, **row["verdict"], "verdictRevision": row["revision"]} for row in rows],
            {
                "id": self._id_type,
                "verdict": "string",
                "note": "string",
                "by": "string",
                "at": TIME,
                "verdict_revision": "Int64",
            },
        )

    def judge(self, records: pd.DataFrame) -> None:
        """Saves each row's `verdict` and any `note` on the record with its `id`, in order.

        To replace a verdict, a row needs the `verdict_revision` that `outliers` or `verdicts`
        gave it. The first row that fails raises, and those before it stay saved.
        """
        if records["verdict"].isna().any():
            raise ValueError("Some rows have no verdict. Leave them out.")
        for id_, given in zip(id_texts(records["id"]), records.to_dict("records"), strict=True):
            row = {name: cell for name, cell in given.items() if pd.isna(cell) is not True}
            revision = row.get("verdict_revision")
            try:
                self._gateways.call(
                    "PUT",
                    "/v1/verdicts",
                    {"id": id_, "bank": row.get("bank")},
                    json={"verdict": row["verdict"], "note": row.get("note")},
                    if_match=None if revision is None else int(revision),
                )
            except Refused as error:
                # Elsewhere 409 is a bank's policy, but here it is a colleague's verdict.
                if not isinstance(error, Conflict) and error.status != HTTPStatus.CONFLICT:
                    raise
                message = str(error).replace("replaces=", "verdict_revision=")
                raise Conflict(message, error.status) from None

    def judge_case(self, case: "pd.Series[Any]", verdict: Verdict, note: str = "") -> None:
        """Saves one verdict on all the records of a row of `cases`, or on none."""
        self._gateways.call(
            "PUT",
            _result(case["run"], "cases"),
            {"attribute": case["attribute"], "value": case["value"]},
            json={"verdict": verdict, "note": note},
            if_match=case["etag"],
        )

    @property
    def _id_type(self) -> str:
        # Python 3.11's cached_property takes a lock, which a forked process may find held for good.
        self._ids = self._ids or self.schema()["ids"]
        return "int64" if self._ids == "integer" else "string"

    def _etag(self) -> str:
        return str(self._gateways.call("GET", "/v1/loads", {"limit": 1})["etag"])

    def _upload(
        self, path: str, frame: pd.DataFrame, key: str | None, if_match: str | None, options: Json
    ) -> Receipt:
        query = {"name": "DataFrame", "key": key or uuid.uuid4().hex}
        receipt: Receipt = self._gateways.call(
            "POST",
            path,
            query | {camel(name): value for name, value in options.items()},
            file=parquet(frame),
            if_match=if_match or self._etag(),
        )
        for warning in receipt.get("warnings", []):
            warnings.warn(warning, stacklevel=3)
        return receipt

    def _pages(self, path: str, field: str, key: str, query: Json) -> list[Json]:
        """Rows keep their order, but come and go. A page that begins at a known row skips none."""
        rows: dict[str, Json] = {}
        offset = 0
        while True:
            answer = self._gateways.call(
                "GET", path, {**query, "offset": offset, "limit": _PAGE_ROWS}
            )
            _warn_of_lack(answer, stacklevel=4)
            page = answer[field]
            if offset and not (page and page[0][key] in rows):
                offset = max(0, offset - _PAGE_ROWS // 2)
                continue
            rows |= {row[key]: row for row in page}
            if len(page) < _PAGE_ROWS:
                return list(rows.values())
            offset += _PAGE_ROWS - 1


def _result(run: str | int, view: str) -> str:
    return f"/v1/results/{quote(str(run), safe='')}/{view}"


def _add_stored(frame: pd.DataFrame, answer: Json, rows: list[Json]) -> None:
    attributes = [row.get("attributes", {}) for row in rows]
    add_named(frame, "attribute_", answer["attributes"], attributes, "string")
    values = [row.get("values", {}) for row in rows]
    add_named(frame, "feature_", answer["features"], values, "float64")


def _warn_about(run: Json) -> None:
    provisional = run.get("status") == "provisional"
    for field, doubt in {
        "absentBanks": "is provisional, and leaves out" if provisional else "leaves out",
        "lateFeeds": "may lack the last feed of",
        "shrunkBanks": "lacks most earlier records of",
        "surgedBanks": "has a far larger share than before of",
    }.items():
        if run.get(field):
            warnings.warn(f"Run {run['run']} {doubt} {', '.join(run[field])}.", stacklevel=3)
    if since := run.get("unlistedSince"):
        warnings.warn(f"The schedule has no list from {since} to {run['since']}.", stacklevel=3)
    if skipped := run.get("lateSkipped"):
        warnings.warn(f"Run {run['run']} takes in no late records. {skipped}", stacklevel=3)


def _warn_of_lack(answer: Json, stacklevel: int) -> None:
    if lacks := answer.get("lacks"):
        warnings.warn(lacks, stacklevel=stacklevel)


def _batches(ids: Iterable[str]) -> Iterator[list[str]]:
    """Each fits a request's body."""
    batch: list[str] = []
    size = 0
    for each in ids:
        more = len(json.dumps(each)) + len(", ")
        if len(batch) == _BATCH_IDS or size + more > _BATCH_BYTES:
            yield batch
            batch, size = [], 0
        batch.append(each)
        size += more
    if batch:
        yield batch
