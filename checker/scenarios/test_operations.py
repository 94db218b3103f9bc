"""The procedures of the runbook, under load and with faults."""

import json
import shutil
import subprocess
import time
from functools import partial

import pytest

from asterism_check.client.sealing import Metric, seal_group
from asterism_check.polling import wait_until
from asterism_check.record.history import Background
from asterism_check.record.recording_client import METRIC


def test_credential_rotation(create_scenario):
    scenario = create_scenario()
    cluster = scenario.start_with_load()

    def request_statuses(token, route, method="GET"):
        headers = {"Authorization": f"Bearer {token}"} if token else None
        return {
            cluster.endpoints.send_request(url + route, headers=headers, method=method).status
            for url in cluster.list_urls("operator")
        }

    def read_tokens():
        lines = (cluster.nodes[1].directory / "read.tokens").read_text().splitlines()
        return [line for line in lines if line and not line.startswith("#")]

    (old_token,) = read_tokens()
    cluster.run_command("tokens", "rotate", "--role=read")
    for step in ("add-authority", "renew", "retire-authority"):
        cluster.run_command("certificates", step)
        time.sleep(10)
        cluster.kill_nodes(1)  # Nodes 2 and 3 never restart, so they must have reloaded their files.
        cluster.start_nodes(1)
        scenario.wait_for_reveal(1)
    assert request_statuses(old_token, "/v1/epochs") == {200}
    cluster.run_command("tokens", "retire", "--role=read")
    (new_token,) = read_tokens()
    time.sleep(2)
    metric_route = f"/v1/epochs/0/metrics/{METRIC.name}"
    for route in (
        "/metrics",
        "/v1/status",
        "/v1/epochs/0",
        f"{metric_route}/values",
        f"{metric_route}/export",
    ):
        assert request_statuses(new_token, route) == {200}
        assert request_statuses(old_token, route) == request_statuses(None, route) == {401}
    assert request_statuses(new_token, "/v1/nodes/1", "DELETE") == {403}
    scenario.check_promises()


def test_metric_definitions_are_guarded(create_scenario):
    scenario = create_scenario()
    cluster = scenario.start_with_load()
    path = scenario.directory / "refused.toml"
    for name, threshold, cause in (("check.low", 49, "threshold"), (METRIC.name, 50, METRIC.name)):
        path.write_text(
            f'[[metric]]\nname = "{name}"\nthreshold = {threshold}\nattributes = [{{ name = "a" }}]'
        )
        with pytest.raises(AssertionError, match=f"failed: (?s:.*){cause}"):
            cluster.run_command("metrics", "apply", str(path))
    scenario.check_promises()


def test_reseed_while_a_replica_is_down(create_scenario):
    scenario = create_scenario("--epoch-length 15s --grace-period 2s")
    cluster = scenario.start_with_load()
    replica, peer = cluster.randomness_replicas.values()
    peer.kill_process()
    epoch = scenario.schedule.get_current_epoch() + 2
    options = [f"--config={replica.directory / 'config.toml'}", f"--first-epoch={epoch}", "--force"]
    subprocess.run([cluster.binary, "randomness", "reseed", *options], check=True)
    replica.kill_process()
    replica.start_process()

    def fetch_keys(server):
        response = cluster.endpoints.send_request(f"{server.get_url('randomness')}/v1/keys")
        return json.loads(response.body)["public_keys"] if response.status == 200 else {}

    wait_until(lambda: fetch_keys(replica), "the reseeded replica serves")
    peer.start_process()
    expected_key = wait_until(lambda: fetch_keys(replica).get(str(epoch)), "the replica lists the new key")
    assert wait_until(lambda: fetch_keys(peer).get(str(epoch)), "its peer lists a key") == expected_key
    scenario.wait_for_deletion(epoch)
    scenario.check_promises()


# Without a log, the restart of all nodes marks the open epoch, whose export is then refused.
FALSE_MARK = pytest.mark.xfail(raises=TimeoutError, strict=True, reason="see docs/known-issues.md")


@pytest.mark.parametrize("source", [pytest.param("backup", marks=FALSE_MARK), "report_log"])
def test_lost_results_are_restored(create_scenario, source):
    scenario = create_scenario("--epoch-length 20s --grace-period 2s")
    if source == "backup":
        scenario.cluster.remove_report_log()
    cluster = scenario.start_with_load()
    scenario.wait_for_deletion(0)
    node = cluster.nodes[1]
    wait_until(lambda: len(node.list_files("results/0/*")) == 6, "node 1 has all result files")
    backup_directory = shutil.copytree(node.data_directory / "results/0", scenario.directory / "backup")
    cluster.kill_nodes(1, 2, 3)
    for each in cluster.nodes.values():
        shutil.rmtree(each.data_directory / "results/0")
    cluster.start_nodes(1, 2, 3)
    cluster.wait_until_ready()
    if source == "backup":
        assert scenario.client.read_export(node.get_url("operator"), 0) is None
        cluster.kill_nodes(1)
        shutil.copytree(backup_directory, node.data_directory / "results/0", dirs_exist_ok=True)
        cluster.start_nodes(1)
    wait_until(
        lambda: all(len(each.list_files("results/0/*")) == 6 for each in cluster.nodes.values()),
        "the peers have fetched the restored files",
    )
    cluster.wait_until_replicated()
    cluster.kill_nodes(1)
    scenario.check_promises()


def test_interrupted_submit_counts_each_row_once(create_scenario):
    row_count = 200_000
    scenario = create_scenario()
    cluster, metric = scenario.cluster, Metric("check.submitted", (("locale", 30),))
    scenario.start_servers()
    cluster.register_metric(metric)
    path = scenario.directory / "reports.csv"
    rows = (f"{index},{'rare' if index < 49 else 'common'}\n" for index in range(row_count))
    path.write_text("client_id,locale\n" + "".join(rows))
    arguments = ["submit", f"--metric={metric.name}", str(path)]
    url = cluster.nodes[1].get_url("operator")

    def count_accepted():
        return wait_until(lambda: scenario.client.read_totals(url, 0), "totals are served").reports[
            "accepted"
        ]

    def read_counts():
        export = scenario.client.read_export(url, 0, metric)
        return export and export.get_counts()

    for node in cluster.nodes.values():
        node.set_control("fsync-delay", 200)  # Keeps `submit` running until it is killed.
    with subprocess.Popen([cluster.binary, *arguments, f"--directory={cluster.directory}"]) as submitter:
        wait_until(
            lambda: any(
                cluster.sum_series("asterism_collector_acknowledged", each) for each in cluster.nodes
            ),
            "a report is acknowledged",
        )
        submitter.kill()
    cluster.simulate_power_loss(1, 2, 3)
    for node in cluster.nodes.values():
        node.set_control("fsync-delay", 0)
    cluster.start_nodes(1, 2, 3)
    wait_until(count_accepted, "the acknowledged reports are counted")
    time.sleep(2)
    assert count_accepted() < row_count, "`submit` must have been interrupted"
    for run_count in (1, 2):  # The first run resumes. The second adds reports but no clients.
        cluster.run_command(*arguments)
        expected = {("common",): (row_count - 49, run_count * (row_count - 49))}
        wait_until(lambda expected=expected: read_counts() == expected, f"the counts are {expected}")
        time.sleep(2)
        assert (read_counts(), count_accepted()) == (expected, run_count * row_count)


def test_metrics_at_the_protocol_limits_reach_a_returning_node(create_scenario):
    """The metrics are registered during an epoch, after their first reports, while node 3 is down."""
    sizes = [4096] * 7 + [3541]  # The report has 32,768 bytes.
    largest = Metric("check.largest", tuple((f"attribute_{index}", size) for index, size in enumerate(sizes)))
    strictest = Metric("check.strictest", (("name", 1),), threshold=1024)
    measurements = {largest: tuple('\0"\né'.ljust(size - 1) for size in sizes), strictest: ("",)}
    scenario = create_scenario()
    cluster, client = scenario.start_with_load(), scenario.client

    def post_for_final_status(report):
        """An unknown metric gets 503 until the metadata's leader confirms that the collector is current."""
        url = cluster.nodes[1].get_url("collector")
        response = client.send_collector_request(f"{url}/v1/reports", report, 10)
        return None if response.status == 503 and b"stale_metrics" in response.body else response

    cluster.kill_nodes(3)
    for metric, values in measurements.items():
        refused_report, *reports = seal_group(metric, 0, values, metric.threshold + 1)
        reports += seal_group(metric, 0, ("x", *values[1:]), metric.threshold - 1)
        response = wait_until(partial(post_for_final_status, refused_report), "the metrics are current", 15)
        assert response.status == 422
        cluster.register_metric(metric)
        assert client.deliver_reports(reports[:1]) + client.deliver_reports(reports[1:]) == len(reports)
        client.recorder.record_event(Background(len(reports), len(reports)))
    cluster.start_nodes(3)
    cluster.wait_until_replicated()
    cluster.kill_nodes(1)
    scenario.check_promises()
    for metric, values in measurements.items():
        counts = client.read_export(cluster.nodes[3].get_url("operator"), 0, metric).get_counts()
        assert counts == {values[: index + 1]: (metric.threshold,) * 2 for index in range(len(values))}


def test_second_process_and_foreign_node_are_refused(create_scenario):
    """The foreign node has node 3's number and address, an empty disk, and another cluster's certificate."""
    scenario, foreign_directory = create_scenario(), create_scenario().cluster.nodes[3].directory
    cluster = scenario.start_with_load()
    node = cluster.nodes[3]
    duplicate = subprocess.run(node.command, capture_output=True, text=True, timeout=60)
    assert duplicate.returncode == 1 and str(node.data_directory) in duplicate.stderr

    cluster.kill_nodes(3)
    node.erase_disk()
    shutil.copy(foreign_directory / "identity.pem", node.directory)
    with (node.directory / "ca.pem").open("a") as authorities:  # It trusts both clusters.
        authorities.write((foreign_directory / "ca.pem").read_text())
    cluster.start_nodes(3)
    time.sleep(10)
    assert cluster.endpoints.send_request(f"{node.get_url('operator')}/healthz").status == 503
    assert not (node.data_directory / "epochs/0").exists()
    cluster.kill_nodes(3)
    scenario.check_promises()
