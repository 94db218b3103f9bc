"""Fetches verified randomness and derives the layers of measurements."""

import json
import random
from collections.abc import Callable

from ..polling import wait_until
from .endpoints import Endpoints
from .schedules import get_schedule_id
from .sealing import Layer, Metric, Values, derive_layers
from .voprf import evaluate_inputs


class EpochEndedError(Exception):
    """The key of the requested epoch no longer exists."""


class RandomnessClient:
    """`fetch_key` returns the key of an epoch, by default one on which a replica and a collector agree."""

    def __init__(self, endpoints: Endpoints, fetch_key: Callable[[int], bytes | None] | None = None) -> None:
        self._endpoints = endpoints
        self._fetch_key = fetch_key or self._fetch_agreed_key
        self._public_keys: dict[int, bytes] = {}
        self.urls = endpoints.randomness_urls

    def fetch_layers(self, metric: Metric, epoch: int, values: Values) -> list[Layer]:
        if epoch not in self._public_keys:
            self._public_keys[epoch] = wait_until(
                lambda: self._fetch_public_key(epoch), f"the key of epoch {epoch} is known"
            )
        outputs = evaluate_inputs(
            [metric.encode_input(epoch, values[: index + 1]) for index in range(len(values))],
            self._public_keys[epoch],
            lambda body: wait_until(lambda: self._post_elements(epoch, body), f"epoch {epoch} is evaluated"),
        )
        return derive_layers(metric, epoch, values, outputs)

    def _fetch_public_key(self, epoch: int) -> bytes | None:
        if epoch < self._endpoints.schedules[get_schedule_id(epoch)].get_current_epoch():
            raise EpochEndedError(epoch)
        return self._fetch_key(epoch)

    def _fetch_agreed_key(self, epoch: int) -> bytes | None:
        keys = []
        for urls, path in ((self.urls, "/v1/keys"), (self._endpoints.collector_urls, "/v1/config")):
            response = self._endpoints.send_request(random.choice(urls) + path, timeout_s=2)
            if response.status != 200:
                return None
            document = json.loads(response.body)
            if path == "/v1/keys":
                document = [document, *document.get("named_schedules", ())][get_schedule_id(epoch)]
            keys.append(document["public_keys"].get(str(epoch)))
        return bytes.fromhex(keys[0]) if keys[0] and keys[0] == keys[1] else None

    def _post_elements(self, epoch: int, body: bytes) -> bytes | None:
        url = f"{random.choice(self.urls)}/v1/epochs/{epoch}/evaluate"
        response = self._endpoints.send_request(url, body, timeout_s=3)
        if response.status == 410:
            raise EpochEndedError(epoch)
        if response.status == 400:
            raise ValueError(f"{url} rejected an element: {response.body!r}")
        return response.body if response.status == 200 else None
