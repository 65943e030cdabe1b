"""Calls a bank's day complete once all its machines have loaded."""

import json
import time

from api import POLL_SECONDS, BankApi
from plan import Plan


class Feed:
    def __init__(self, plan: Plan, bank: str) -> None:
        self.api = BankApi(plan, bank, timeout=5, patience=600)

    def newest_keys(self, count: int) -> set[str]:
        loads = self.api.call("GET", f"/v1/loads?limit={min(count, 1000)}")["loads"]
        return {load.get("key") for load in loads}

    def complete(self, day: str, keys: set[str]) -> None:
        # The expiry is a load too.
        while not keys <= self.newest_keys(len(keys) + 1):
            time.sleep(POLL_SECONDS)
        self.api.call("PUT", "/v1/feed", json.dumps({"complete": day}))
