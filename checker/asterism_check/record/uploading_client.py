"""A recording client that contacts only mixing relays and the randomness service."""

import random
import time
from itertools import cycle
from pathlib import Path

from ..client.delivery import (
    ENVELOPE_COUNTS,
    Configuration,
    Upload,
    encrypt_upload,
    verify_configuration,
    verify_named_configurations,
)
from ..client.endpoints import NO_RESPONSE, Response
from ..client.randomness import RandomnessClient
from ..client.schedules import find_carrier
from ..client.sealing import hash_truncated
from ..polling import DEFAULT_TIMEOUT_S, wait_until
from .history import Relayed
from .recording_client import RecordingClient

# The probability that a retry belongs to a new session, and therefore has new envelopes.
NEW_SESSION_PROBABILITY = 0.3


class UploadingClient(RecordingClient):
    def __init__(self, directory: Path, history_directory: Path) -> None:
        super().__init__(directory, history_directory)
        self.randomness = RandomnessClient(self.endpoints, self._fetch_randomness_key)
        self.configurations: dict[int, Configuration] = {}

    def fetch_configuration(self, url: str) -> Configuration | None:
        """Raises an error if the signature is invalid, or the epoch had other keys before."""
        response = self.endpoints.send_request(f"{url}/v1/configuration", timeout_s=1)
        if response.status != 200:
            return None
        configuration = verify_configuration(response.body, bytes.fromhex(self.endpoints.verification_key))
        self._store_configuration(url, configuration)
        return configuration

    def encrypt_reports(self, reports: list[bytes], carrier: int | None = None) -> Upload:
        return encrypt_upload(
            self.configurations[get_epoch(reports[0]) if carrier is None else carrier], reports
        )

    def post_upload(
        self,
        url: str,
        upload: Upload,
        reports: list[bytes],
        is_repeat: bool = False,
        timeout_s: float = 10,
        headers: dict[str, str] | None = None,
    ) -> Response:
        start_time = time.time()
        body = upload.encode_body(is_repeat)
        response = self.endpoints.send_request(f"{url}/v1/uploads", body, timeout_s, headers)
        report_ids = [hash_truncated(report).hex() for report in reports]
        has_retry_after = "retry-after" in response.headers
        self.recorder.record_event(
            Relayed(url, start_time, time.time(), report_ids, response.status, has_retry_after)
        )
        if response.status == 200 and response.body != upload.compute_receipt():
            raise ValueError(f"{url} answered 200 with {response.body.hex()}, expected the receipt")
        return response

    def deliver_reports(
        self, reports: list[bytes], urls: list[str] | None = None, timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> int:
        """Returns the number of reports with a receipt. The others got 410 after the end of their epoch."""
        confirmed_count = 0
        carriers = {epoch: self._find_carrier(epoch) for epoch in set(map(get_epoch, reports))}
        for carrier in set(carriers.values()):
            pending = [report for report in reports if carriers[get_epoch(report)] == carrier]
            for index in range(0, len(pending), ENVELOPE_COUNTS[-1]):
                batch = pending[index : index + ENVELOPE_COUNTS[-1]]
                if self._deliver_upload(carrier, batch, urls or self.endpoints.relay_urls, timeout_s):
                    confirmed_count += len(batch)
                else:
                    carried = [report for report in batch if get_epoch(report) != carrier]
                    confirmed_count += self.deliver_reports(carried, urls, timeout_s)
        return confirmed_count

    def _find_carrier(self, epoch: int) -> int:
        def find_known_carrier() -> Configuration | None:
            carrier = find_carrier(self.schedules, epoch, time.time())
            if carrier not in self.configurations:
                self._fetch_randomness_key(carrier)
            return self.configurations.get(carrier)

        return wait_until(find_known_carrier, f"the carrier of epoch {epoch} has a configuration").epoch

    def _deliver_upload(self, carrier: int, reports: list[bytes], urls: list[str], timeout_s: float) -> bool:
        upload, is_repeat = self.encrypt_reports(reports, carrier), False
        url_cycle = cycle(random.sample(urls, len(urls)))

        def post_to_next_relay() -> int | None:
            nonlocal upload, is_repeat
            # The short timeout abandons requests that are still in flight, so retries race with them.
            request_timeout_s = random.choice((0.6, 3))
            status = self.post_upload(next(url_cycle), upload, reports, is_repeat, request_timeout_s).status
            if status == 200 or (status == 410 and carrier < self.get_schedule(carrier).get_current_epoch()):
                return status
            is_repeat |= status in (NO_RESPONSE, 500)
            if random.random() < NEW_SESSION_PROBABILITY:
                upload, is_repeat = self.encrypt_reports(reports, carrier), True
            return None

        return wait_until(post_to_next_relay, "an upload has a final status", timeout_s) == 200

    def _fetch_randomness_key(self, epoch: int) -> bytes | None:
        url = random.choice(self.endpoints.relay_urls)
        if self.get_schedule(epoch) == self.schedule:
            self.fetch_configuration(url)
        elif (
            response := self.endpoints.send_request(f"{url}/v1/configuration?version=3", None, 1)
        ).status == 200:
            key = bytes.fromhex(self.endpoints.verification_key)
            for configuration in verify_named_configurations(response.body, key):
                self._store_configuration(url, configuration)
        return self.configurations[epoch].randomness_key if epoch in self.configurations else None

    def _store_configuration(self, url: str, configuration: Configuration) -> None:
        first = self.configurations.setdefault(configuration.epoch, configuration)
        if first.clear_variable_fields() != configuration.clear_variable_fields():
            raise ValueError(f"{url} serves {configuration} after {first}")
        if configuration.schedule not in self.schedules:
            raise ValueError(f"{url} serves {configuration.schedule}, expected one of {self.schedules}")


def get_epoch(report: bytes) -> int:
    return int.from_bytes(report[9:13])
