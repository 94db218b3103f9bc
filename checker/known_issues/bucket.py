"""An in-memory S3 bucket with listings and conditional writes, for a report log with faulty requests."""

import threading
from collections.abc import Callable
from pathlib import Path
from urllib.parse import parse_qsl, unquote, urlsplit
from xml.etree import ElementTree

from asterism_check.client.endpoints import Response
from asterism_check.harness.mock_server import MockServer, Request

OBJECT_HEADERS = {"etag": '"0"', "last-modified": "Thu, 01 Jan 2026 00:00:00 GMT"}


class Bucket(MockServer):
    """A test injects faults by replacing `handle_request`. Signatures are not verified."""

    def __init__(self) -> None:
        super().__init__(lambda request: self.handle_request(request))
        self.handle_request: Callable[[Request], Response] = self.execute_request
        self._objects: dict[str, bytes] = {}
        self._lock = threading.Lock()

    def format_init_options(self, directory: Path) -> str:
        path = directory / "credentials.toml"
        path.write_text('access_key_id = "test"\nsecret_access_key = "test"\n')
        return f"--report-log=s3://bucket/log --s3-credentials={path} --s3-endpoint={self.url}"

    def execute_request(self, request: Request) -> Response:
        url = urlsplit(request.path)
        query, key = dict(parse_qsl(url.query, True)), unquote(url.path).removeprefix("/bucket/")
        with self._lock:
            if "versioning" in query:
                return Response(200, b"<VersioningConfiguration/>")
            if "list-type" in query:
                return self._list_objects(query.get("prefix", ""), query.get("start-after", ""))
            if "delete" in query:
                keys = [each.text or "" for each in ElementTree.fromstring(request.body).findall(".//{*}Key")]
                self._objects = {each: body for each, body in self._objects.items() if each not in keys}
                entries = "".join(f"<Deleted><Key>{each}</Key></Deleted>" for each in keys)
                return Response(200, f"<DeleteResult>{entries}</DeleteResult>".encode())
            if request.method == "DELETE":
                self._objects.pop(key, None)
                return Response(204)
            if request.method == "PUT":
                if key in self._objects and request.headers.get("if-none-match") == "*":
                    return Response(412, b"<Error><Code>PreconditionFailed</Code></Error>")
                self._objects[key] = request.body
                return Response(200, b"", OBJECT_HEADERS)
            if key in self._objects:
                return Response(200, self._objects[key], OBJECT_HEADERS)
            return Response(404, b"<Error><Code>NoSuchKey</Code></Error>")

    def _list_objects(self, prefix: str, start_after: str) -> Response:
        entries = "".join(
            f"<Contents><Key>{key}</Key><Size>{len(body)}</Size>"
            "<LastModified>2026-01-01T00:00:00.000Z</LastModified></Contents>"
            for key, body in sorted(self._objects.items())
            if key.startswith(prefix) and key > start_after
        )
        return Response(200, f"<ListBucketResult>{entries}</ListBucketResult>".encode())
