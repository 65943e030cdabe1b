"""Calls a bank's day complete once all its machines have loaded.

It uses the HTTP API, since a command's start would add a second or two to the night.
"""

import json
import ssl
import time
from collections.abc import Iterator
from http.client import HTTPException, HTTPSConnection
from itertools import cycle
from typing import Any

from plan import Plan, TrialError

GATEWAYS = 3
API_PORT_OFFSET = 2
POLL_SECONDS = 0.1
TIMEOUT_SECONDS = 5
PATIENCE_SECONDS = 600


class Feed:
    def __init__(self, plan: Plan, bank: str) -> None:
        trust = ssl.create_default_context(cafile=plan.cluster / "authority" / f"{bank}.crt")
        token = (plan.cluster / "keys" / f"{bank}.token").read_text().strip()
        self.headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self.gateways: Iterator[HTTPSConnection] = cycle(
            HTTPSConnection(
                node.host, node.port + API_PORT_OFFSET, timeout=TIMEOUT_SECONDS, context=trust
            )
            for node in plan.banks[bank][:GATEWAYS]
        )
        self.gateway = next(self.gateways)
        self.give_up_at = time.monotonic() + PATIENCE_SECONDS

    def call(self, method: str, path: str, body: str | None = None) -> Any:
        """Tries the gateways in turn."""
        trouble = "Some loads are missing"
        while time.monotonic() < self.give_up_at:
            try:
                self.gateway.request(method, path, body, self.headers)
                response = self.gateway.getresponse()
                answer = response.read()
                if response.status == 200:
                    return json.loads(answer)
                trouble = answer.decode()
            except (OSError, HTTPException) as error:
                trouble = str(error)
            self.gateway.close()
            self.gateway = next(self.gateways)
            time.sleep(POLL_SECONDS)
        raise TrialError(f"The feed was not completed: {trouble}")

    def newest_keys(self, count: int) -> set[str]:
        loads = self.call("GET", f"/v1/loads?limit={min(count, 1000)}")["loads"]
        return {load.get("key") for load in loads}

    def complete(self, day: str, keys: set[str]) -> None:
        # The expiry is a load too.
        while not keys <= self.newest_keys(len(keys) + 1):
            time.sleep(POLL_SECONDS)
        self.call("PUT", "/v1/feed", json.dumps({"complete": day}))
