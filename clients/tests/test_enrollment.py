"""The built packages against a cluster of real processes that requires session tokens."""

import base64
import json
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

from projects import BINARY, Command, Project, run_command
from test_examples import METRICS_PATH, TIMEOUT_S, find_free_ports, wait_for_output

METRICS = '[[metric]]\nname = "theme"\nthreshold = 2\nattributes = [{ name = "color" }]\n'


def encode_base64(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


class Deployment:
    """A cluster, and the vendor's identity service with an Ed25519 key."""

    def __init__(self, directory: Path, stack: ExitStack) -> None:
        self.directory, self.stack = directory, stack
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.run_openssl("genpkey -algorithm ed25519 -out vendor.pem")
        public_key = self.run_openssl("pkey -in vendor.pem -pubout -outform DER")[-32:]
        key = {"kty": "OKP", "crv": "Ed25519", "x": encode_base64(public_key)}
        (directory / "jwks.json").write_text(json.dumps({"keys": [key]}))
        (directory / "metrics.toml").write_text(METRICS)
        options = "--nodes 1 --metrics metrics.toml --minimum-threshold 2 --set cluster.disk_reserve_mib=64"
        options += f" --base-port {find_free_ports()} --epoch-origin {int(time.time())}"
        options += " --jwks jwks.json --enrollment required"
        run_command(BINARY, "init", "-d", "cluster", *options.split(), directory=directory)
        for path in directory.glob("cluster/*/config.toml"):
            self.start_server(path.parent.name)

    def run_openssl(self, line: str) -> bytes:
        return subprocess.check_output(["openssl", *line.split()], cwd=self.directory)

    def create_credential(self, subject: str) -> str:
        parts = [{"alg": "EdDSA"}, {"sub": subject, "aud": "asterism", "exp": int(time.time()) + 3600}]
        message = ".".join(encode_base64(json.dumps(part).encode()) for part in parts)
        (self.directory / "message").write_text(message)
        signature = self.run_openssl("pkeyutl -sign -rawin -inkey vendor.pem -in message")
        return f"{message}.{encode_base64(signature)}"

    def start_server(self, name: str) -> None:
        command = [BINARY, "serve", "--config", f"cluster/{name}/config.toml"]
        self.processes[name] = self.stack.enter_context(subprocess.Popen(command, cwd=self.directory))
        self.stack.callback(self.processes[name].kill)

    def kill_servers(self, *names: str) -> None:
        for name in names:
            self.processes[name].kill()
            self.processes[name].wait()

    def report_value(self, command: Command, config: str, profile: str) -> None:
        """Runs the driver until it has delivered one measurement."""
        arguments = [*command, config, self.directory / profile, str(time.time_ns() // 10**6)]
        with subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as driver:

            def count_pending(line: str) -> int:
                assert driver.stdin and driver.stdout
                print(time.time_ns() // 10**6, line, file=driver.stdin, flush=True)
                return int(next(text for text in driver.stdout if text.startswith("done")).split()[-1])

            count_pending(f"set_credential {self.create_credential(profile)}")
            assert count_pending("record theme dark") == 1
            deadline = time.monotonic() + TIMEOUT_S
            while count_pending("process_pending") > 0:
                assert time.monotonic() < deadline
                time.sleep(0.1)


@pytest.fixture
def deployment(tmp_path: Path) -> Iterator[Deployment]:
    with ExitStack() as stack:
        yield Deployment(tmp_path, stack)


@pytest.mark.parametrize("project", ["kotlin", "swift", "python"], indirect=True)
def test_enrolled_clients_count_exactly_through_crashes(project: Project, deployment: Deployment) -> None:
    command = project.build_program(project.driver_path.read_text(), METRICS_PATH)
    config = json.loads(wait_for_output("client-config -d cluster", deployment.directory))
    config = json.dumps(config | {"minimum_threshold": 2, "max_send_delay_ms": 0})
    deployment.report_value(command, config, "a")
    deployment.kill_servers("relay-1", "randomness-1")
    deployment.report_value(command, config, "b")
    deployment.kill_servers("issuer")
    deployment.start_server("relay-1")
    deployment.report_value(command, config, "a")

    deadline, line = time.monotonic() + TIMEOUT_S, "export -d cluster --metric theme --epoch 0 --format jsonl"
    while (row := json.loads(wait_for_output(line, deployment.directory)))["reports"] < 3:
        assert time.monotonic() < deadline, row
        time.sleep(0.1)
    assert (row["values"], row["clients"], row["reports"]) == (["dark"], 2, 3)
