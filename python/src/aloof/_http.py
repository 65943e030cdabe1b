"""Requests to a bank's gateways, repeated through passing faults."""

import os
import ssl
import threading
import time
from collections.abc import Mapping, Sequence
from concurrent.futures import Future, wait
from functools import partial
from typing import Any

import httpx
import pandas as pd

_PAUSE_SECONDS = 1.0
_PROBE_SECONDS = 10.0
_PROBE_TIMEOUT = httpx.Timeout(30)
_TIMEOUT = httpx.Timeout(90, connect=5)
_UPLOAD_TIMEOUT = httpx.Timeout(32 * 60, connect=5)


class AloofError(Exception):
    """A failed request. Its `status` is HTTP's, or None if no gateway answered."""

    scores: pd.DataFrame | None = None
    """Those that `Client.scores` had got before it failed."""

    def __init__(self, message: str, status: int | None = None) -> None:
        super().__init__(message)
        self.status = status


class Refused(AloofError):
    """The bank refused the request, which changed nothing."""


class Conflict(Refused):
    """The request would have overruled a change that the caller has not seen."""


class Unavailable(AloofError):
    """The bank gave no answer in time. A change may or may not have been made."""


class Gateways:
    """Sends each request to the gateway that last answered, and then to the others in turn."""

    def __init__(
        self,
        origins: Sequence[str],
        token: str,
        ca: str | os.PathLike[str] | None,
        patience: float,
    ) -> None:
        if not origins or not all(origin.startswith("https://") for origin in origins):
            raise ValueError("Give at least one gateway, each as https://HOST:PORT.")
        self._origins = [origin.rstrip("/") for origin in origins]
        self._first = 0
        self._patience = patience
        self._new_pool = partial(
            httpx.Client,
            headers={"Authorization": f"Bearer {token.strip()}"},
            verify=ssl.create_default_context(cafile=ca),
        )
        self._pools = {os.getpid(): self._new_pool()}

    def _pool(self) -> httpx.Client:
        """On a connection from before a fork, one process would read another's answer."""
        pid = os.getpid()
        return self._pools.get(pid) or self._pools.setdefault(pid, self._new_pool())

    def close(self) -> None:
        self._pool().close()

    def call(
        self,
        method: str,
        path: str,
        query: Mapping[str, Any] | None = None,
        *,
        json: Mapping[str, Any] | None = None,
        file: bytes | None = None,
        if_match: object = None,
        exists: bool = False,
    ) -> Any:
        """Returns the answer's JSON. Every try has the same key and etag, so it acts only once.

        Of what `exists`, a gateway that can't find it has only yet to hear.
        """
        give_up_at = None
        at = self._first
        may_have_acted = False
        while True:
            pause = _PAUSE_SECONDS
            origin = self._origins[at]
            try:
                request = self._pool().build_request(
                    method,
                    origin + path,
                    params=_given(query or {}),
                    json=json and _given(json),
                    content=file,
                    headers={} if if_match is None else {"If-Match": f'"{if_match}"'},
                    timeout=_TIMEOUT if file is None else _UPLOAD_TIMEOUT,
                )
                answer = (
                    self._pool().send(request) if file is None else self._upload(request, origin)
                )
            except httpx.TransportError as cause:
                error: AloofError = Unavailable(f"{origin} does not answer: {cause}")
                may_have_acted |= not isinstance(cause, (httpx.ConnectError, httpx.ConnectTimeout))
            else:
                if answer.is_success:
                    return answer.json()
                error = _error(answer)
                if exists and error.status == httpx.codes.NOT_FOUND:
                    error = Unavailable(str(error), error.status)
                if isinstance(error, Refused) and may_have_acted and _hides_a_change(answer):
                    doubt = "An earlier try got no answer and may have acted. The next was refused."
                    raise Unavailable(f"{doubt} {error}", error.status) from error
                may_have_acted |= answer.is_server_error
                if answer.headers.get("Retry-After", "").isdigit():
                    pause = float(answer.headers["Retry-After"])
            give_up_at = give_up_at or time.monotonic() + self._patience
            if isinstance(error, Refused) or time.monotonic() >= give_up_at:
                raise error
            # From this call's own place, since other threads may have met the same fault.
            at = self._first = (at + 1) % len(self._origins)
            time.sleep(pause)

    def _upload(self, request: httpx.Request, origin: str) -> httpx.Response:
        """A load may be silent for half an hour, so other requests show that its gateway lives."""
        answer: Future[httpx.Response] = Future()

        def send() -> None:
            try:
                # It may be left behind, and no other thread can close its connection safely.
                with self._new_pool() as own:
                    answer.set_result(own.send(request))
            except Exception as error:
                answer.set_exception(error)

        threading.Thread(target=send, daemon=True).start()
        while not wait([answer], _PROBE_SECONDS).done:
            self._pool().get(origin + "/v1/me", timeout=_PROBE_TIMEOUT)
        return answer.result()


def _given(values: Mapping[str, Any]) -> dict[str, Any]:
    return {name: value for name, value in values.items() if value is not None}


def _hides_a_change(refusal: httpx.Response) -> bool:
    """Only by a key does the bank know a repeat whose change has been overruled since."""
    request = refusal.request
    unheard = refusal.status_code in (httpx.codes.UNAUTHORIZED, httpx.codes.FORBIDDEN)
    return request.method != "GET" and (unheard or "key" not in request.url.params)


def _error(answer: httpx.Response) -> AloofError:
    status = answer.status_code
    try:
        message = answer.json()["error"]
    except (ValueError, KeyError):  # A proxy's errors are not the API's.
        message = f"The answer was status {status}."
    passing = status in (httpx.codes.REQUEST_TIMEOUT, httpx.codes.TOO_MANY_REQUESTS)
    if passing or not answer.is_client_error:
        return Unavailable(message, status)
    outdated = status in (httpx.codes.PRECONDITION_FAILED, httpx.codes.PRECONDITION_REQUIRED)
    return (Conflict if outdated else Refused)(message, status)
