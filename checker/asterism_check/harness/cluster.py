"""A cluster directory and its processes."""

import json
import random
import signal
import socket
import subprocess
import time
from contextlib import suppress
from itertools import permutations
from pathlib import Path
from typing import Any

from ..client.endpoints import Endpoints
from ..client.sealing import Metric
from ..polling import wait_until
from .network import Network
from .server import Server

PORTS_PER_CLUSTER = 100


class Cluster:
    """Epoch 0 starts at construction, unless `init_options` has `--epoch-origin`."""

    def __init__(self, binary: Path, directory: Path, init_options: list[str]) -> None:
        self.binary = binary
        self.directory = directory
        self.network = Network()
        self._shim = directory.parent / "fault_shim.so"
        source = Path(__file__).with_name("fault_shim.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-Wall", "-Wextra", "-o", self._shim, source], check=True)
        self._port_reservation = reserve_ports()
        base_port = self._port_reservation.getsockname()[1] + 1
        if "--epoch-origin" not in init_options:
            init_options = [*init_options, f"--epoch-origin={int(time.time())}"]
        self.run_command("init", f"--base-port={base_port}", *init_options)
        self.endpoints = Endpoints(directory)
        self.nodes = self._load_servers("node")
        self.randomness_replicas = self._load_servers("randomness")
        self.relays = self._load_servers("relay")
        self.standard_relays: list[Server] = []

    def run_command(self, *arguments: str) -> str:
        command = [str(self.binary), *arguments, f"--directory={self.directory}"]
        result = subprocess.run(command, capture_output=True, text=True, timeout=600)
        assert result.returncode == 0, f"{arguments} failed: {result.stderr[-2000:]} {result.stdout[-2000:]}"
        return result.stdout

    def list_servers(self) -> list[Server]:
        """Omits the mixing relays that have never run, because most scenarios need none."""
        relays = [relay for relay in self.relays.values() if relay.log_path.exists()]
        return [*self.randomness_replicas.values(), *self.nodes.values(), *relays, *self.standard_relays]

    def list_urls(self, section: str, *node_ids: int) -> list[str]:
        """Returns the `collector` or `operator` URLs of `node_ids`, by default of all running nodes."""
        nodes = [self.nodes[node_id] for node_id in node_ids or self.nodes]
        return [node.get_url(section) for node in nodes if node.process and section in node.config]

    def remove_report_log(self) -> None:
        """Configures the nodes as after an upgrade from 0.3.1. Must precede their first start."""
        for node in self.nodes.values():
            node.edit_config('[report_log]\ndirectory = "../report-log"\n', "")
            node.edit_config(f'recovery_public_key = "{node.config["cluster"]["recovery_public_key"]}"\n', "")
        (self.directory / "report-log").rmdir()
        (self.directory / "recovery-key.json").unlink()

    def enable_proxies(self) -> None:
        """Routes new peer connections through `network`."""
        for source_id, target_id in permutations(self.nodes, 2):
            port = int(self.nodes[target_id].config["node"]["listen_address"].split(":")[1])
            self.nodes[source_id].set_control(
                f"port-{port}", self.network.start_proxy(source_id, target_id, port)
            )

    def register_metric(self, metric: Metric) -> None:
        path = self.directory.parent / "metric.toml"
        path.write_text(metric.format_toml())
        self.run_command("metrics", "apply", str(path))
        urls = [f"{url}/v1/config" for url in self.list_urls("collector")]
        wait_until(
            lambda: all(metric.name.encode() in self.endpoints.send_request(url).body for url in urls),
            f"all collectors list {metric.name}",
        )

    def start_nodes(self, *node_ids: int) -> None:
        for node_id in node_ids:
            self.nodes[node_id].start_process()

    def kill_nodes(self, *node_ids: int) -> None:
        """Signals all of `node_ids` before it waits for any."""
        self.check_no_crash()
        for node_id in node_ids:
            self.nodes[node_id].send_signal(signal.SIGKILL)
        for node_id in node_ids:
            self.nodes[node_id].kill_process()

    def simulate_power_loss(self, *node_ids: int) -> None:
        self.kill_nodes(*node_ids)
        for node_id in node_ids:
            self.nodes[node_id].simulate_power_loss()

    def start_relay(self, gateway_urls: list[str]) -> str:
        """Starts an Oblivious HTTP relay on one of the last reserved ports, and returns its URL."""
        port = self._port_reservation.getsockname()[1] + PORTS_PER_CLUSTER - len(self.standard_relays)
        directory = self.directory / f"standard-relay-{len(self.standard_relays) + 1}"
        directory.mkdir()
        (directory / "config.toml").write_text(
            f"[relay]\ngateway_urls = {json.dumps(gateway_urls)}\ngateway_timeout_ms = 5000\n"
            f'listener.address = "127.0.0.1:{port}"\n'
            "rate_limit.burst_envelopes = 1_000_000\n"  # The timing probes exceed the default's 64 MiB.
        )
        relay = Server(self.binary, directory, self._shim)
        self.standard_relays.append(relay)
        relay.start_process()
        url = f"{relay.get_url('relay')}/"
        wait_until(lambda: self.endpoints.send_request(url).status > 0, f"{url} responds")
        return url

    def add_node(self, role: str, *options: str) -> int:
        node_id = int(self.wait_for_status()["next_node_id"])
        self.run_command("node", "add", f"--role={role}", *options)
        self.nodes[node_id] = Server(self.binary, self.directory / f"node-{node_id}", self._shim)
        self.start_nodes(node_id)
        return node_id

    def fetch_status(self) -> dict[str, Any] | None:
        response = self.endpoints.query_operator(f"{random.choice(self.list_urls('operator'))}/v1/status")
        return dict(json.loads(response.body)) if response.status == 200 else None

    def wait_for_status(self) -> dict[str, Any]:
        return wait_until(self.fetch_status, "a node serves its status")

    def sum_series(self, prefix: str, node_id: int) -> float:
        """Returns the sum of a node's Prometheus series that start with `prefix`."""
        return self._sum_series(prefix, self.nodes[node_id].get_url("operator"))

    def sum_relay_series(self, name: str, *relay_ids: int) -> float:
        """Returns the sum of `asterism_relay_{name}` over `relay_ids`, by default all running relays."""
        relays = [self.relays[relay_id] for relay_id in relay_ids or self.relays]
        urls = [relay.get_url("relay", "metrics_listener") for relay in relays if relay.process]
        return sum(self._sum_series(f"asterism_relay_{name}", url) for url in urls)

    def _sum_series(self, prefix: str, url: str) -> float:
        text = self.endpoints.query_operator(f"{url}/metrics").body.decode()
        return sum(float(line.split()[-1]) for line in text.splitlines() if line.startswith(prefix))

    def wait_until_ready(self, *node_ids: int, listener: str = "operator") -> None:
        urls = [f"{url}/healthz" for url in self.list_urls(listener, *node_ids)]

        def are_nodes_ready() -> bool:
            self.check_no_crash()
            return all(self.endpoints.send_request(url).status == 200 for url in urls)

        wait_until(are_nodes_ready, f"{urls} answer 200")

    def wait_for_relays(self, *relay_ids: int) -> None:
        urls = [f"{self.relays[each].get_url('relay')}/healthz" for each in relay_ids or self.relays]

        def are_relays_ready() -> bool:
            self.check_no_crash()
            return all(self.endpoints.send_request(url).status == 200 for url in urls)

        wait_until(are_relays_ready, f"{urls} answer 200")

    def wait_until_replicated(self, tolerated_failure_count: int = 1) -> None:
        def is_replicated() -> bool:
            status = self.fetch_status()
            return status is not None and all(
                group["tolerated_failure_count"] >= tolerated_failure_count
                for group in [status["metadata"], *status["epochs"]]
            )

        self.wait_until_ready()
        wait_until(is_replicated, f"every group tolerates {tolerated_failure_count} failures")

    def check_no_crash(self) -> None:
        for server in self.list_servers():
            if server.process:
                log = server.log_path.read_text()
                assert "panicked" not in log, f"{server.log_path}: {log[log.find('panicked') :][:400]}"
                exit_status = server.process.poll()
                assert exit_status is None, f"{server.directory} exited with {exit_status}: {log[-400:]}"

    def stop_cluster(self) -> None:
        for server in self.list_servers():
            server.kill_process()
        self.network.stop_proxies()
        self._port_reservation.close()

    def _load_servers(self, kind: str) -> dict[int, Server]:
        return {
            int(path.name.split("-")[1]): Server(self.binary, path, self._shim)
            for path in sorted(self.directory.glob(f"{kind}-[0-9]*"))
        }


def reserve_ports() -> socket.socket:
    """Binds the port before a block below the ephemeral range, which excludes parallel scenarios from it."""
    # `demo` uses lower ports, and the other test suites higher ones.
    ports = range(10_100, 15_900, PORTS_PER_CLUSTER + 1)
    for port in random.SystemRandom().sample(ports, len(ports)):
        with suppress(OSError):
            reservation = socket.create_server(("127.0.0.1", port))
            for offset in range(1, PORTS_PER_CLUSTER + 1):
                socket.create_server(("127.0.0.1", port + offset)).close()
            return reservation
    raise OSError(f"no block of {PORTS_PER_CLUSTER} ports is free in {ports}")
