"""A loopback HTTP server that records requests, as a mock of a gateway or as a reverse proxy."""

import threading
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Self

from ..client.endpoints import Endpoints, Response

HOP_HEADERS = {"connection", "content-length", "host", "transfer-encoding"}


@dataclass(frozen=True)
class Request:
    arrival_time: float
    method: str
    path: str
    headers: dict[str, str]
    body: bytes


class MockServer:
    """`answer_request` runs on the connection's thread. A status below 100 closes the connection."""

    def __init__(self, answer_request: Callable[[Request], Response]) -> None:
        self.requests: list[Request] = []
        requests = self.requests

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                headers = {name.lower(): value for name, value in self.headers.items()}
                body = self.rfile.read(int(headers.get("content-length", 0)))
                requests.append(request := Request(time.time(), self.command, self.path, headers, body))
                if (response := answer_request(request)).status < 100:
                    return
                with suppress(OSError):
                    self.send_response_only(response.status)
                    for name in response.headers.keys() - HOP_HEADERS:
                        self.send_header(name, response.headers[name])
                    self.send_header("content-length", str(len(response.body)))
                    self.end_headers()
                    self.wfile.write(response.body)

            do_POST = do_PUT = do_DELETE = do_GET

        self._server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self._server.server_port}"

    def __enter__(self) -> Self:
        threading.Thread(target=self._server.serve_forever, daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self._server.shutdown()
        self._server.server_close()


def forward_request(endpoints: Endpoints, url: str, request: Request) -> Response:
    headers = {name: value for name, value in request.headers.items() if name not in HOP_HEADERS}
    return endpoints.send_request(url + request.path, request.body or None, 30, headers, request.method)
