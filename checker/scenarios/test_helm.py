"""Runs the containers that the Helm chart renders as processes, with directories as their volumes."""

import json
import random
import shutil
import signal
import ssl
import subprocess
import time
import urllib.request
from contextlib import suppress

import pytest
import yaml
from conftest import REPOSITORY, get_binary

from asterism_check.polling import wait_until

CHART = REPOSITORY / "deploy/helm/asterism"
METRICS = '[[metric]]\nname = "theme"\nattributes = [{ name = "color" }]\n'

pytestmark = [pytest.mark.short, pytest.mark.skipif(not shutil.which("helm"), reason="helm is not on PATH")]


def run_program(*command, directory=None):
    result = subprocess.run(command, capture_output=True, text=True, timeout=120, cwd=directory)
    assert result.returncode == 0, f"{command} failed: {result.stdout} {result.stderr}"
    return result.stdout


def render_chart(directory, **values):
    path = directory / "values.json"
    path.write_text(json.dumps({"image": "asterism"} | values))
    run_program("helm", "lint", "--strict", CHART, "--values", path)
    return list(yaml.safe_load_all(run_program("helm", "template", "party", CHART, "--values", path)))


def write_secret(directory, files):
    """Replaces all files at once, with the kubelet's layout of symbolic links."""
    version = directory / f"..{time.time_ns()}"
    version.mkdir(parents=True)
    for name, content in files.items():
        (version / name).write_bytes(content)
    (directory / "..data_tmp").symlink_to(version.name)
    (directory / "..data_tmp").replace(directory / "..data")
    for name in files:
        with suppress(FileExistsError):
            (directory / name).symlink_to(f"..data/{name}")


class Pod:
    def __init__(self, stateful_set, host, directory):
        self.spec, self.host, self.directory = stateful_set["spec"]["template"]["spec"], host, directory
        self.root = directory / "pods" / stateful_set["metadata"]["name"]
        self.volumes = {
            claim["metadata"]["name"]: self.root / claim["metadata"]["name"]
            for claim in stateful_set["spec"]["volumeClaimTemplates"]
        }
        for volume in self.spec["volumes"]:
            name = volume.get("secret", {}).get("secretName") or volume["persistentVolumeClaim"]["claimName"]
            self.volumes[volume["name"]] = directory / "shared" / name
        self.process = None

    def build_command(self, container):
        command = container.get("command") or [str(get_binary()), *container["args"]]
        mounts = {mount["mountPath"]: self.volumes[mount["name"]] for mount in container["volumeMounts"]}
        for path, volume in mounts.items():
            volume.mkdir(parents=True, exist_ok=True)
            parent, name = path.rsplit("/", 1)
            if parent in mounts:
                with suppress(FileExistsError):
                    (mounts[parent] / name).symlink_to(volume)
            else:
                command = [word.replace(path, str(volume)) for word in command]
        return command

    def start_containers(self):
        """Returns the output of the init containers."""
        commands = map(self.build_command, self.spec.get("initContainers", []))
        output = "".join(run_program(*command) for command in commands)
        command = self.build_command(self.spec["containers"][0])
        with (self.root / "serve.log").open("ab") as log:
            self.process = subprocess.Popen(command, stderr=log)
        return output

    def stop_containers(self):
        self.process.send_signal(signal.SIGTERM)
        assert self.process.wait(self.spec["terminationGracePeriodSeconds"]) == 0

    def get_port(self, name):
        ports = self.spec["containers"][0]["ports"]
        return next(port["containerPort"] for port in ports if port["name"] == name)

    def is_ready(self):
        """Like the kubelet, it does not verify the certificate."""
        assert self.process.poll() is None, (self.root / "serve.log").read_text()
        probe = self.spec["containers"][0]["readinessProbe"]["httpGet"]
        url = f"{probe['scheme'].lower()}://{self.host}:{self.get_port(probe['port'])}{probe['path']}"
        with suppress(OSError):
            return urllib.request.urlopen(url, timeout=5, context=ssl._create_unverified_context()).status
        return None

    def fetch_certificate(self):
        return ssl.get_server_certificate((self.host, self.get_port("public")))


def create_parties(directory):
    """Follows docs/kubernetes.md, and returns the directory and the hosts of each role."""
    network = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
    hosts = [[f"{network}.{first + index}" for index in range(3)] for first in (10, 20, 30)]
    replicas, nodes, relays = map(",".join, hosts)
    (directory / "metrics.toml").write_text(METRICS)
    (directory / "shared/log").mkdir(parents=True)
    for command in (
        f"randomness init -d service --hosts {replicas} --tls",
        f"init -d cluster --metrics metrics.toml --randomness-service service/randomness.json "
        f"--hosts {nodes} --zones a,b,c --report-log {directory}/shared/log --tls",
        "relay export -d cluster",
        f"relay init -d relays --gateways cluster/gateways.json --hosts {relays} --zones a,b,c --tls",
        "relay import -d cluster relays/relays.json",
    ):
        run_program(get_binary(), *command.split(), directory=directory)
    directories = [directory / name for name in ("service", "cluster", "relays")]
    return dict(zip(("randomness", "node", "relay"), zip(directories, hosts, strict=True), strict=True))


def create_secrets(source, shared_directory):
    files = {path.name: path.read_bytes() for path in source.iterdir() if path.is_file()}
    write_secret(shared_directory / source.name, files)
    if (source / "data").exists():
        archive = subprocess.check_output(["tar", "-cf", "-", "-C", source, "data"])
        write_secret(shared_directory / f"{source.name}-initial", {"data.tar": archive})


def publish_certificate(source, secret_directory):
    identity = (source / "identity.pem").read_bytes()
    write_secret(secret_directory, {"tls.crt": identity, "tls.key": identity})


@pytest.fixture
def pods(tmp_path):
    pods = {}
    for role, (directory, hosts) in create_parties(tmp_path).items():
        servers = [{"name": f"{role}-{index + 1}", "zone": zone} for index, zone in enumerate("abc")]
        if role == "relay":
            servers[0]["certificateSecret"] = "public"
            publish_certificate(directory / "relay-1", tmp_path / "shared/public")
            config = directory / "relay-1/config.toml"
            text = config.read_text().replace('"identity.pem"', '"tls/tls.crt"', 1)
            config.write_text(text.replace('"identity.pem"', '"tls/tls.key"', 1))
        documents = render_chart(
            tmp_path, role=role, servers=servers, reportLogClaim="log" * (role == "node")
        )
        stateful_sets = [each for each in documents if each["kind"] == "StatefulSet"]
        for server, stateful_set, host in zip(servers, stateful_sets, hosts, strict=True):
            create_secrets(directory / server["name"], tmp_path / "shared")
            pods[server["name"]] = Pod(stateful_set, host, tmp_path)
    yield pods
    for pod in pods.values():
        if pod.process:
            pod.process.kill()
            pod.process.wait()


def test_rendered_pods_count_survive_lost_volumes_and_reload_certificates(pods, tmp_path):
    for name, pod in pods.items():
        assert ("ready for the first start" in pod.start_containers()) == (not name.startswith("relay"))
    wait_until(lambda: all(pod.is_ready() for pod in pods.values()), "all pods are ready")
    (tmp_path / "rows.csv").write_text("client_id,color\n" + "".join(f"c{n},dark\n" for n in range(57)))
    options = ["-d", tmp_path / "cluster", "--metric", "theme"]
    run_program(get_binary(), "submit", *options, tmp_path / "rows.csv")

    # The first node loses its data volume beside its archive, and the second both volumes without it.
    shutil.rmtree(tmp_path / "shared/node-2-initial")
    for name, volumes in (("node-1", ["data"]), ("node-2", ["data", "initial"])):
        run_program(get_binary(), "node", "check-stop", name[-1], "--wait", "100s", *options[:2])
        pods[name].stop_containers()
        for volume in volumes:
            shutil.rmtree(pods[name].volumes[volume])
        assert "used before" in pods[name].start_containers()
        wait_until(pods[name].is_ready, f"{name} is ready")
    wait_until(lambda: " 57 " in run_program(get_binary(), "query", *options), "the count is published")

    old_certificate = pods["relay-1"].fetch_certificate()
    run_program(get_binary(), "certificates", "renew", "-d", tmp_path / "relays")
    publish_certificate(tmp_path / "relays/relay-1", tmp_path / "shared/public")
    wait_until(lambda: pods["relay-1"].fetch_certificate() != old_certificate, "the certificate is reloaded")
    assert pods["relay-1"].fetch_certificate() in (tmp_path / "shared/public/tls.crt").read_text()


def test_only_the_public_port_is_exposed_and_one_server_may_be_evicted(tmp_path):
    servers = [{"name": f"node-{index}", "zone": f"zone-{index % 3}"} for index in range(5)]
    documents = render_chart(
        tmp_path, role="node", servers=servers, basePort=9000, service={"type": "LoadBalancer"}
    )
    specs = [each["spec"] for each in documents]
    assert [spec["minAvailable"] for spec in specs if "minAvailable" in spec] == [4]
    ports = [spec["ports"] for spec in specs if spec.get("type") == "LoadBalancer"]
    assert ports == [[{"name": "public", "port": 9000}]] * 5
    selectors = [spec["template"]["spec"]["nodeSelector"] for spec in specs if "template" in spec]
    assert selectors == [{"topology.kubernetes.io/zone": server["zone"]} for server in servers]


def test_unknown_role_is_refused(tmp_path):
    with pytest.raises(AssertionError, match="role"):
        render_chart(tmp_path, role="collector", servers=[{"name": "node-1", "zone": "a"}])
