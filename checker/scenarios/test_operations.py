"""The procedures of the runbook, under load and with faults."""

import json
import shutil
import subprocess
import time

import pytest

from asterism_check.client.sealing import Metric
from asterism_check.harness.leaks import sample_sealed_shares
from asterism_check.polling import wait_until
from asterism_check.record.promises import find_violations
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


def test_results_are_restored_from_a_backup(create_scenario):
    scenario = create_scenario("--epoch-length 20s --grace-period 2s")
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


def test_retention_waits_for_the_archive(create_scenario, tmp_path):
    archive_directory = tmp_path / "archive"
    archive_directory.mkdir()
    (archive_directory / "0").touch()  # A regular file at this path fails every write for epoch 0.
    scenario = create_scenario(
        "--epoch-length 15s --grace-period 2s --set operator.retention_epochs=1 "
        f'--set operator.archive.directory="{archive_directory}" --set operator.archive.format="jsonl"'
    )
    cluster = scenario.start_with_load()
    scenario.wait_for_close(1)
    cluster.simulate_power_loss(1, 2, 3)
    cluster.start_nodes(1, 2, 3)
    scenario.wait_for_close(2)
    scenario.check_promises()
    url = cluster.nodes[1].get_url("operator")
    expected_rows = scenario.client.read_export(url, 0).rows

    (archive_directory / "0").unlink()
    wait_until(
        lambda: cluster.endpoints.query_operator(f"{url}/v1/epochs/0").status == 404, "epoch 0 expires"
    )
    lines = (archive_directory / f"0/{METRIC.name}.jsonl").read_bytes().splitlines()
    assert [
        (row["values"], row["clients"], row["reports"]) for row in map(json.loads, lines)
    ] == expected_rows
    model = scenario.client.load_model()
    archived_bytes = b"".join(path.read_bytes() for path in archive_directory.glob("0/*"))
    assert not any(share in archived_bytes for share in sample_sealed_shares(model, 0))
    assert find_violations(model) == []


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
