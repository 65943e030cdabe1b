import datetime
import re
import socket
from pathlib import Path
from typing import Any

import nbformat
import numpy as np
import pandas as pd
import pytest
from nbclient import NotebookClient

import aloof
from aloof._http import Gateways

FIRST_ID = 2**62 + 1
RING = 12


def payments(count: int, first_id: int) -> pd.DataFrame:
    dice = np.random.default_rng(1)
    return pd.DataFrame(
        {
            "id": first_id + np.arange(count),
            "amount": dice.uniform(1, 30, count),
            "hour": dice.uniform(0, 24, count),
            "merchant": [f"shop {row}" if row % 2 else None for row in range(count)],
            "booked_at": pd.date_range("2027-01-05", periods=count, freq="1500ms", tz="UTC"),
        }
    )


@pytest.fixture(scope="session")
def stored(bank: aloof.Client) -> pd.DataFrame:
    frame = payments(900, FIRST_ID)
    frame.loc[: RING - 1, "hour"] += 100
    frame.loc[: RING - 1, "merchant"] = "Café & Co"
    assert bank.load(frame.set_index("id"), time_column="booked_at")["new"] == len(frame)
    bank.run()
    return frame


def test_a_timeline_names_the_last_bank_or_machine(
    bank: aloof.Client, stored: pd.DataFrame
) -> None:
    assert set(bank.timeline()["last_one"]) == {"bank-01"}
    phases = bank.timeline(machines=True)
    assert phases["last_one"].str.startswith("bank-01-node").all()
    assert (phases["half"] <= phases["last"]).all()
    assert phases["computing"].max() > 0


def test_a_list_has_every_digit_of_what_was_loaded(
    bank: aloof.Client, stored: pd.DataFrame
) -> None:
    listed = bank.outliers().sort_values("id", ignore_index=True)
    assert listed["id"].dtype == "int64"
    for column in ["id", "amount", "hour"]:
        assert listed[column].tolist() == stored[column].tolist()
    assert listed["time"].tolist() == stored["booked_at"].tolist()
    assert listed["merchant"].fillna("").tolist() == stored["merchant"].fillna("").tolist()
    nothing = bank.outliers(attribute="merchant", value="nobody")
    assert nothing.empty
    assert nothing.dtypes.equals(listed.dtypes)


def test_a_record_is_followed_up(bank: aloof.Client, stored: pd.DataFrame) -> None:
    found = bank.find("merchant", "Café & Co", since="2027-01-05T00:00:01Z")
    ring = stored.iloc[RING - 1 : 0 : -1]
    for column in ["id", "amount", "merchant"]:
        assert found[column].tolist() == ring[column].tolist()
    assert bank.find("merchant", "nobody").dtypes.equals(found.dtypes)
    nearest = bank.neighbors(FIRST_ID, count=RING - 1)
    assert set(nearest["id"]) == set(ring["id"])
    assert nearest["distance"].is_monotonic_increasing


def test_scores_in_several_batches_are_exact(bank: aloof.Client, stored: pd.DataFrame) -> None:
    points = stored[["amount", "hour"]].to_numpy()
    distances = np.sort(np.sqrt(((points[:, None] - points) ** 2).sum(axis=2)), axis=1)
    expected = distances[:, 1:51].cumsum(axis=1)[:, -1]
    with pytest.warns(UserWarning, match="1 of the ids"):
        scores = bank.scores([*stored["id"], FIRST_ID, 5])
    np.testing.assert_array_equal(scores["score"], [*expected, expected[0], np.nan])
    with pytest.warns(UserWarning, match="1 of the ids"):
        assert bank.scores([5])["score"].isna().all()
    with pytest.raises(TypeError, match="float"):
        bank.scores(stored["id"].astype("float64").tolist())  # type: ignore[arg-type]


def test_a_verdict_gives_way_to_one_not_seen(bank: aloof.Client, stored: pd.DataFrame) -> None:
    seen = bank.outliers().tail(2)
    bank.judge(seen.assign(verdict="benign"))
    with pytest.raises(aloof.Conflict):
        bank.judge(seen.assign(verdict="fraud"))
    verdicts = bank.verdicts()
    bank.judge(verdicts[verdicts["id"].isin(seen["id"])].assign(verdict="bad-data", note="Twice"))
    assert bank.outliers(verdict="bad-data")["note"].tolist() == ["Twice"] * 2


def test_loads_are_refused_repeated_and_undone(bank: aloof.Client, stored: pd.DataFrame) -> None:
    cents = payments(200, 0).assign(amount=lambda frame: 100 * frame["amount"])
    with pytest.raises(aloof.Refused, match="'amount' are about 100 times larger"):
        bank.load(cents, time_column="booked_at")
    for repeated in [False, True]:
        with pytest.warns(UserWarning, match="amount"):
            receipt = bank.load(cents, time_column="booked_at", key="cents", accept_drift=True)
        assert receipt["repeated"] == repeated
    assert bank.delete(cents["id"].head(3), key="three")["deleted"] == 3
    assert bank.undo("three")["new"] == 3
    assert bank.undo("cents")["deleted"] == 200


@pytest.mark.parametrize("step", [1, -1])
def test_times_of_several_kinds_keep_their_meanings(
    access: dict[str, Any], bank: aloof.Client, stored: pd.DataFrame, step: int
) -> None:
    times = {
        "2027-01-05T17:00:00Z": pd.Timestamp("2027-01-05 12:00"),
        "2027-01-05T21:30:00.250Z": pd.Timestamp("2027-01-05 16:30:00.25-05:00"),
        None: None,
        "2027-01-05T05:00:00Z": datetime.date(2027, 1, 5),
    }
    frame = payments(4, 7000).assign(booked_at=pd.Series(list(times.values()), dtype=object))
    with pytest.warns(UserWarning, match="no event time"):
        receipt = bank.load(frame[::step], time_column="booked_at", time_zone="America/New_York")
    gateways = Gateways([access["gateways"]], access["token"], access["ca"], 60)
    found = [gateways.call("GET", "/v1/record", {"id": each}).get("time") for each in frame["id"]]
    gateways.close()
    bank.undo(receipt["key"])
    assert found == list(times)


def test_a_dead_gateway_is_passed_over(access: dict[str, Any]) -> None:
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        dead = f"https://127.0.0.1:{unused.getsockname()[1]}"
        both = aloof.Client(**{**access, "gateways": [dead, access["gateways"]]})
        assert both.schema()["attributes"] == ["merchant"]
        with pytest.raises(aloof.Unavailable):
            aloof.Client(dead, "token", patience=0).schema()


def test_a_stranger_and_an_unknown_authority_are_refused(access: dict[str, Any]) -> None:
    with pytest.raises(aloof.Refused) as refusal:
        aloof.Client(**{**access, "token": "wrong"}).schema()
    assert refusal.value.status == 401
    with pytest.raises(aloof.Unavailable, match="CERTIFICATE_VERIFY_FAILED"):
        aloof.Client(access["gateways"], "token", patience=0).schema()


def test_the_manual_works_in_a_notebook(
    access: dict[str, Any], bank: aloof.Client, stored: pd.DataFrame, tmp_path: Path
) -> None:
    manual = (Path(__file__).parents[2] / "docs/python.md").read_text()
    stored.to_parquet(tmp_path / "monday.parquet")
    cells = [
        re.sub(r"Client\(.*\)", lambda _: f"Client(**{access!r})", code)
        for code in re.findall(r"```python\n(.*?)```", manual, re.DOTALL)
    ]
    formats: Any = nbformat.v4
    notebook = formats.new_notebook(cells=[formats.new_code_cell(code) for code in cells])
    NotebookClient(notebook, resources={"metadata": {"path": tmp_path}}).execute()
    assert sorted(bank.outliers(verdict="fraud")["id"]) == stored["id"].head(RING).tolist()
