"""What a real bank shows only by a race or a fault, with a function for its gateways."""

import json
import os
import threading
import warnings
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import httpx
import pandas as pd
import pytest

import aloof

Gateway = Callable[[httpx.Request], httpx.Response]
Connect = Callable[[Gateway], aloof.Client]


def ok(**fields: object) -> httpx.Response:
    return httpx.Response(200, json={"ids": "text", "etag": "1", **fields})


@pytest.fixture
def connect(monkeypatch: pytest.MonkeyPatch) -> Connect:
    def client(gateway: Gateway) -> aloof.Client:
        monkeypatch.setattr(httpx.HTTPTransport, "handle_request", lambda _, sent: gateway(sent))
        return aloof.Client(["https://a.invalid", "https://b.invalid"], "token")

    monkeypatch.setattr("aloof._http._PAUSE_SECONDS", 0)
    monkeypatch.setattr("aloof._http._PROBE_SECONDS", 0.01, raising=False)
    return client


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_forked_process_has_connections_of_its_own(monkeypatch: pytest.MonkeyPatch) -> None:
    first_users: dict[httpx.HTTPTransport, int] = {}
    monkeypatch.setattr(
        httpx.HTTPTransport,
        "handle_request",
        lambda pool, _: ok(user=first_users.setdefault(pool, os.getpid())),
    )
    bank = aloof.Client("https://a.invalid", "token")
    assert bank.schema()["user"] == os.getpid()
    if (child := os.fork()) == 0:
        try:
            os._exit(bank.schema()["user"] != os.getpid())
        finally:
            os._exit(2)
    assert os.waitpid(child, 0)[1] == 0


def test_threads_that_fail_together_all_move_on(
    connect: Connect, monkeypatch: pytest.MonkeyPatch
) -> None:
    together = threading.Barrier(2, timeout=30)
    failed: set[int] = set()

    def gateway(request: httpx.Request) -> httpx.Response:
        if request.url.host == "b.invalid":
            return ok()
        assert threading.get_ident() not in failed
        failed.add(threading.get_ident())
        together.wait()
        raise httpx.ConnectTimeout("silent")

    bank = connect(gateway)
    monkeypatch.setattr("time.sleep", lambda _: together.wait())
    with ThreadPoolExecutor(2) as threads:
        assert list(threads.map(lambda _: bank.schema()["ids"], range(2))) == ["text"] * 2


def test_an_upload_waits_only_while_its_gateway_lives(connect: Connect) -> None:
    moved = threading.Event()
    uploads: list[httpx.URL] = []
    answers = [ok(), httpx.Response(503)]

    def gateway(request: httpx.Request) -> httpx.Response:
        if request.method == "POST":
            uploads.append(request.url)
            if request.url.host == "a.invalid":
                moved.wait(30)
            return ok(key=request.url.host)
        if uploads and not answers:
            raise httpx.ReadTimeout("silent")
        return answers.pop() if uploads else ok()

    assert connect(gateway).delete(["1"])["key"] == "b.invalid"
    moved.set()
    assert not answers
    assert uploads[0].query == uploads[1].query


@pytest.mark.parametrize(("count", "removed"), [(1200, 1), (1001, 2), (3500, 900), (2500, -1200)])
def test_no_standing_verdict_is_skipped(connect: Connect, count: int, removed: int) -> None:
    states = [range(count)]

    def gateway(request: httpx.Request) -> httpx.Response:
        if "offset" not in request.url.params:
            return ok()
        ids = states.pop() if states else range(removed, count)
        page = ids[int(request.url.params["offset"]) :][: int(request.url.params["limit"])]
        return ok(verdicts=[{"id": str(each), "verdict": {}, "revision": 1} for each in page])

    ids = connect(gateway).verdicts()["id"].astype(int)
    assert ids.is_unique
    assert set(ids) >= set(range(max(0, removed), count))


@pytest.mark.parametrize(("status", "kind"), [(409, aloof.AloofError), (408, aloof.Unavailable)])
def test_a_failed_batch_hands_over_the_earlier_scores(
    connect: Connect, status: int, kind: type[Exception]
) -> None:
    def gateway(request: httpx.Request) -> httpx.Response:
        ids = json.loads(request.read() or "{}").get("ids", [])
        if "1000" in ids:
            return httpx.Response(status, json={"error": "No."})
        return ok(snapshot=7, scores=[{"id": each, "score": 1.5} for each in ids])

    connect(gateway)
    bank = aloof.Client("https://a.invalid", "token", patience=0)
    with pytest.raises(aloof.AloofError) as failure:
        bank.scores(range(1500))
    assert type(failure.value) is kind
    assert failure.value.scores is not None
    assert failure.value.scores["score"].tolist() == [1.5] * 1000
    assert failure.value.scores.attrs["snapshot"] == 7


def test_a_colleagues_verdict_is_a_conflict(connect: Connect) -> None:
    bank = connect(lambda _: httpx.Response(409, json={"error": "Repeat with replaces=5."}))
    with pytest.raises(aloof.Conflict, match="verdict_revision=5"):
        bank.judge(pd.DataFrame({"id": [17], "verdict": "fraud"}))


@pytest.mark.parametrize(
    ("first", "kind"),
    [
        (httpx.ReadError("lost"), aloof.Unavailable),
        (httpx.Response(503), aloof.Unavailable),
        (httpx.ConnectError("down"), aloof.Conflict),
        (httpx.Response(429), aloof.Conflict),
    ],
)
def test_a_conflict_follows_no_try_that_may_have_saved(
    connect: Connect, first: Exception | httpx.Response, kind: type[aloof.AloofError]
) -> None:
    def gateway(request: httpx.Request) -> httpx.Response:
        if request.url.host == "b.invalid":
            return httpx.Response(412, json={"error": "Nothing was changed."})
        if isinstance(first, Exception):
            raise first
        return first

    case = pd.Series({"run": "1", "attribute": "card", "value": "7", "etag": "e"})
    with pytest.raises(kind):
        connect(gateway).judge_case(case, "fraud")
    with pytest.raises(kind):
        connect(gateway).judge(pd.DataFrame({"id": ["1"], "verdict": ["fraud"]}))


def test_a_deletion_takes_options_but_no_bytes_or_mask(connect: Connect) -> None:
    bank = connect(lambda request: ok(key=request.url.params.get("verbatimIds")))
    assert bank.delete(["4711.0"], verbatim_ids=True)["key"] == "true"
    for ids in (b"ab", [True]):
        with pytest.raises(TypeError):
            bank.delete(ids)


def test_only_a_late_feed_draws_a_warning(connect: Connect) -> None:
    late: list[str] = []
    bank = connect(lambda _: ok(run="1", lateFeeds=late, cases=[]))
    with warnings.catch_warnings(action="error"):
        bank.cases("merchant")
    late.append("north")
    with pytest.warns(UserWarning, match="feed of north"):
        bank.cases("merchant")


def test_a_lost_own_list_draws_a_warning(connect: Connect) -> None:
    lacks = "The own list of run 1 is lost."
    empty = {"rows": [], "cases": [], "attributes": [], "features": [], "lacks": lacks}
    bank = connect(lambda sent: ok(run="1" if "runs" in sent.url.path else {"run": "1"}, **empty))
    with pytest.warns(UserWarning, match=lacks):
        bank.outliers()
    with pytest.warns(UserWarning, match=lacks):
        bank.cases("merchant")


@pytest.mark.parametrize("cells", [[1, "n/a"], ["n/a", 1.5], [2**70, 1], [1j, 2j]])
def test_a_column_that_arrow_cannot_hold_is_refused(connect: Connect, cells: list[object]) -> None:
    frame = pd.DataFrame({"id": ["a", "b"], "remark": pd.Series(cells)})
    with pytest.raises(aloof.Refused, match="remark"):
        connect(lambda _: ok()).load(frame)


def test_a_run_outlasts_a_gateway_that_has_yet_to_hear_of_it(connect: Connect) -> None:
    answers = [ok(run="7", status="committed"), httpx.Response(404), ok(run="7", status="running")]
    assert connect(lambda _: answers.pop()).run() == "7"


def test_a_run_that_has_started_is_not_refused(connect: Connect) -> None:
    answers = [httpx.Response(401), ok(run="7", status="running")]
    with pytest.raises(aloof.Unavailable, match="Run 7"):
        connect(lambda _: answers.pop()).run()


def test_no_client_waits_for_anothers_schema(connect: Connect) -> None:
    """Python 3.11's cached_property has one lock for all objects, which a fork would copy."""
    together = threading.Barrier(2, timeout=30)

    def gateway(request: httpx.Request) -> httpx.Response:
        if request.url.path == "/v1/schema":
            together.wait()
        return ok(verdicts=[])

    with ThreadPoolExecutor(2) as threads:
        assert all(each.empty for each in threads.map(lambda _: connect(gateway).verdicts(), "ab"))
