"""HTTP access to the services that a cluster directory lists."""

import http.client
import json
import ssl
from dataclasses import dataclass, field
from pathlib import Path
from urllib.parse import urlsplit

from .schedules import Schedule

NO_RESPONSE = 0
NOT_CONNECTED = -1


@dataclass(frozen=True)
class Response:
    """`status` is an HTTP status, NO_RESPONSE (unknown outcome) or NOT_CONNECTED (nothing was sent)."""

    status: int
    body: bytes = b""
    headers: dict[str, str] = field(default_factory=dict)


class Endpoints:
    def __init__(self, directory: Path) -> None:
        description = json.loads((directory / "cluster.json").read_text())
        self.collector_urls: list[str] = description["collector_urls"]
        self.operator_urls: list[str] = description["operator_urls"]
        self.randomness_urls: list[str] = description["randomness_urls"]
        self.relay_urls: list[str] = description.get("relay_urls", [])
        self.verification_key: str = description.get("verification_key", "")
        service = json.loads((directory / "randomness.json").read_text())
        # By ID, so the default schedule is first.
        self.schedules = [
            Schedule(**each) for each in (service["epochs"], *service.get("named_schedules", ()))
        ]
        self.schedule = self.schedules[0]
        self.operator_headers = {"Authorization": f"Bearer {description['operator_token']}"}
        self._directory = directory
        self.load_certificates()

    def load_certificates(self) -> None:
        """Trusts only the CAs that the directory lists now."""
        description = json.loads((self._directory / "cluster.json").read_text())
        self._tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        for key in ("ca_certificate", "randomness_ca_certificate", "relay_ca_certificate"):
            if key in description:
                self._tls.load_verify_locations(cadata=description[key])

    def query_operator(self, url: str, timeout_s: float = 10, method: str = "GET") -> Response:
        return self.send_request(url, None, timeout_s, self.operator_headers, method)

    def send_request(
        self,
        url: str,
        body: bytes | None = None,
        timeout_s: float = 10,
        headers: dict[str, str] | None = None,
        method: str | None = None,
    ) -> Response:
        """Sends one request, by default a GET or a POST of `body`, on a new connection. It never retries."""
        parts = urlsplit(url)
        connection = (
            http.client.HTTPSConnection(parts.netloc, timeout=timeout_s, context=self._tls)
            if parts.scheme == "https"
            else http.client.HTTPConnection(parts.netloc, timeout=timeout_s)
        )
        failure_status = NOT_CONNECTED
        try:
            connection.connect()
            failure_status = NO_RESPONSE
            connection.request(
                method or ("GET" if body is None else "POST"),
                url.split(parts.netloc, 1)[1],
                body,
                headers or {"Content-Type": "application/octet-stream"},
            )
            response = connection.getresponse()
            response_headers = {name.lower(): value for name, value in response.getheaders()}
            return Response(response.status, response.read(), response_headers)
        except (OSError, http.client.HTTPException):
            return Response(failure_status)
        finally:
            connection.close()
