"""A bank's HTTP API. A command's start would take a second or two for each call."""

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


class BankApi:
    def __init__(self, plan: Plan, bank: str, timeout: int, patience: int) -> None:
        """An attempt ends after `timeout` seconds, and all calls after `patience`."""
        trust = ssl.create_default_context(cafile=plan.cluster / "authority" / f"{bank}.crt")
        token = (plan.cluster / "keys" / f"{bank}.token").read_text().strip()
        self.bank = bank
        self.headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self.gateways: Iterator[HTTPSConnection] = cycle(
            HTTPSConnection(node.host, node.port + API_PORT_OFFSET, timeout=timeout, context=trust)
            for node in plan.banks[bank][:GATEWAYS]
        )
        self.gateway = next(self.gateways)
        self.give_up_at = time.monotonic() + patience

    def call(self, method: str, path: str, body: str | None = None) -> Any:
        """Tries the gateways in turn."""
        trouble = "The time is up."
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
        raise TrialError(f"{self.bank} did not answer {method} {path}: {trouble}")
