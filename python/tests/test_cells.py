"""The table of cells that `CellsTest` runs through CSV, Parquet and SQL, here in a DataFrame."""

import csv
from pathlib import Path
from typing import Any

import pandas as pd
import pytest

import aloof
from aloof._http import Gateways

TABLE = Path(__file__).parents[2] / "src/test/resources/aloof/ingest/cells.tsv"
CASES = list(csv.DictReader(TABLE.read_text("utf-8").splitlines(), delimiter="\t"))
TYPES: dict[str, Any] = {"text": str, "long": int, "double": float}
USUAL = {
    "id": 9000,
    "amount": 1,
    "hour": 1,
    "merchant": "shop",
    "at": "2027-01-01",
    "version": 1,
    "deleted": 0,
}


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize("case", CASES, ids=lambda case: " ".join(case.values()))
def test_a_cell_means_what_it_does_in_a_file(
    access: dict[str, Any], bank: aloof.Client, case: dict[str, str]
) -> None:
    column, stored = case["column"], case["stored"]
    frame = pd.DataFrame([USUAL | {column: TYPES[case["type"]](case["cell"])}])

    def load() -> Any:
        return bank.load(frame, time_column="at", version_column="version", op_column="deleted")

    if stored == "bad":
        with pytest.raises(aloof.Refused, match=f"column '{column}'"):
            load()
        return
    receipt = load()
    gateways = Gateways([access["gateways"]], access["token"], access["ca"], 60)
    try:
        assert (receipt["rows"], receipt["new"]) == (1, int(stored != "gone"))
        if stored not in ("taken", "gone"):
            asked = stored if column == "id" else USUAL["id"]
            record = gateways.call("GET", "/v1/record", {"id": asked})
            found = {"id": record["id"], "at": record.get("time", "none")}
            assert str((found | record["features"] | record["attributes"])[column]) == stored
    finally:
        gateways.close()
        bank.undo(receipt["key"])
