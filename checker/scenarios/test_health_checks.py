"""`/healthz` and `node check-stop`, as a load balancer and a runbook use them."""

import ctypes
import json
import os
import shutil
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

import pytest

from asterism_check.harness.mock_server import MockServer, forward_request
from asterism_check.polling import wait_until

METHODS = ("GET", "HEAD", "OPTIONS", "POST")
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT, WAIT_ALL = 17, 0x4206, 0x4207, 0x40000000


def read_health(cluster, url):
    """Returns the set of statuses that the methods get."""
    return {cluster.endpoints.send_request(f"{url}/healthz", method=method).status for method in METHODS}


def check_stop(cluster, node_id, *options):
    command = [cluster.binary, "node", "check-stop", str(node_id), f"--directory={cluster.directory}"]
    return subprocess.run([*command, *options], capture_output=True, text=True, timeout=300)


@pytest.mark.parametrize("signal", ["collector", "operator", "check-stop"])
def test_disks_are_replaced_in_turn(create_scenario, signal):
    scenario = create_scenario("--epoch-length 3s --grace-period 1s")
    cluster = scenario.start_with_load()
    first_epoch = scenario.schedule.get_current_epoch()
    epochs = range(first_epoch, first_epoch + 25)
    scenario.wait_for_close(epochs[-1])
    url = cluster.nodes[1].get_url("operator")
    expected_counts = [scenario.client.read_export(url, epoch).get_counts() for epoch in epochs]
    for node_id, node in cluster.nodes.items():
        if signal == "check-stop":
            assert check_stop(cluster, node_id, "--wait=2m").returncode == 0
        cluster.kill_nodes(node_id)
        node.erase_disk()
        cluster.start_nodes(node_id)
        if signal != "check-stop":
            url = node.get_url(signal)
            wait_until(lambda url=url: 200 in read_health(cluster, url), f"{url} is healthy")
    for epoch, expected in zip(epochs, expected_counts, strict=True):
        export = scenario.client.read_export(cluster.nodes[1].get_url("operator"), epoch)
        assert export and export.get_counts() == expected, f"epoch {epoch} is lost"
    scenario.check_promises()


@pytest.mark.short
def test_health_follows_the_majority_for_every_method(create_scenario):
    scenario = create_scenario()
    scenario.start_servers()
    cluster = scenario.cluster
    urls = [cluster.nodes[1].get_url(section) for section in ("collector", "operator")]

    def wait_for_health(status, urls):
        wait_until(
            lambda: all(read_health(cluster, url) == {status} for url in urls),
            f"{urls} answer {status} to every method",
            30,
        )

    wait_for_health(200, urls + cluster.endpoints.randomness_urls)
    assert check_stop(cluster, 3, "--wait=1m").returncode == 0
    assert "the stop of node 3 was approved" in check_stop(cluster, 2).stderr
    cluster.kill_nodes(3)
    refusal = check_stop(cluster, 2, "--wait=5s")
    assert refusal.returncode == 1 and "a shard of epoch 0 would have no majority" in refusal.stderr
    assert "never had a node 9" in check_stop(cluster, 9).stderr
    cluster.kill_nodes(2)
    wait_for_health(503, urls)
    cluster.start_nodes(2, 3)
    wait_for_health(200, urls)
    assert check_stop(cluster, 1, "--wait=1m").returncode == 0


@pytest.mark.short
def test_check_stop_finds_damage_since_the_last_scrub(create_scenario):
    scenario = create_scenario()
    cluster = scenario.start_with_load()
    cluster.wait_until_replicated()
    paths = cluster.nodes[3].list_files("epochs/*/*/shard-*/manifest")
    assert paths
    for path in paths:
        cluster.nodes[3].flip_bit(path)
    result = check_stop(cluster, 2, "--wait=2m")
    assert result.returncode == 0, result.stderr
    cluster.kill_nodes(2, 3)
    cluster.nodes[2].erase_disk()
    cluster.start_nodes(2, 3)
    cluster.wait_until_replicated()
    scenario.check_promises()


@pytest.mark.short
def test_check_stop_replaces_a_damaged_node_state(create_scenario):
    scenario = create_scenario()
    scenario.start_servers()
    scenario.cluster.wait_until_replicated()
    path = scenario.cluster.nodes[3].data_directory / "node-state"
    # The periodic save may coincide with one check.
    for _ in range(3):
        path.write_bytes(b"damaged")
        result = check_stop(scenario.cluster, 2, "--wait=2m")
        assert result.returncode == 0, result.stderr
        assert path.read_bytes() != b"damaged"


@pytest.mark.short
def test_check_stop_does_not_wait_for_a_scrub_request_that_hangs(create_scenario):
    scenario = create_scenario("--relays 0 --nodes 5")
    scenario.start_servers()
    cluster = scenario.cluster
    cluster.wait_until_replicated(2)

    def answer_request(request):
        if request.path.startswith("/v1/nodes/5/scrubs/"):
            time.sleep(60)
        return forward_request(cluster.endpoints, cluster.nodes[1].get_url("operator"), request)

    with MockServer(answer_request) as proxy:
        path = cluster.directory / "cluster.json"
        path.write_text(json.dumps(json.loads(path.read_text()) | {"operator_urls": [proxy.url]}))
        result = check_stop(cluster, 2, "--wait=40s")
    assert result.returncode == 0, result.stderr
    assert any(request.path.startswith("/v1/nodes/5/scrubs/") for request in proxy.requests)


# Without a log, the restart of all nodes marks the open epoch, whose export is then refused.
FALSE_MARK = pytest.mark.xfail(raises=TimeoutError, strict=True, reason="see docs/known-issues.md")


@pytest.mark.parametrize("has_report_log", [pytest.param(False, marks=FALSE_MARK), True])
def test_lost_result_file_is_restored_or_named_and_stops_no_collector(create_scenario, has_report_log):
    scenario = create_scenario("--epoch-length 5s --grace-period 1s")
    cluster = scenario.cluster
    if not has_report_log:
        cluster.remove_report_log()
    scenario.start_servers()
    epoch = scenario.schedule.get_current_epoch()
    scenario.wait_for_close(epoch + 1)
    cluster.kill_nodes(1, 2, 3)
    for node in cluster.nodes.values():
        shutil.rmtree(node.data_directory / f"results/{epoch}")
    cluster.start_nodes(1, 2, 3)
    for url in cluster.list_urls("collector"):
        wait_until(lambda url=url: read_health(cluster, url) == {200}, f"{url} is healthy")
    scenario.wait_for_reveal()
    response = cluster.endpoints.query_operator(f"{cluster.list_urls('operator')[0]}/v1/epochs/{epoch}", 30)
    document = json.loads(response.body)
    if has_report_log:
        assert (response.status, document["state"], document["is_incomplete"]) == (200, "closed", False)
    else:
        assert response.status == 503
        assert "no reachable node has an intact copy of the result file" in document["detail"]


@contextmanager
def stop_thread(process_id, name):
    """Stops the oldest thread with `name`, as a deadlock would. Threads that it starts inherit its name."""
    tasks = Path(f"/proc/{process_id}/task").iterdir()
    thread_id = min(int(task.name) for task in tasks if read_thread_name(task) == name)
    libc = ctypes.CDLL(None, use_errno=True)
    for request in (PTRACE_SEIZE, PTRACE_INTERRUPT):
        assert libc.ptrace(request, thread_id, None, None) == 0, os.strerror(ctypes.get_errno())
    os.waitpid(thread_id, WAIT_ALL)
    try:
        yield
    finally:
        libc.ptrace(PTRACE_DETACH, thread_id, None, None)


def read_thread_name(task):
    try:
        return (task / "comm").read_text().strip()
    except OSError:  # The thread has ended.
        return None


@pytest.mark.short
def test_health_fails_while_the_consensus_thread_hangs(create_scenario):
    scenario = create_scenario("--relays 0")
    scenario.start_servers()
    cluster = scenario.cluster

    def wait_for_health(node_id, status):
        urls = [cluster.nodes[node_id].get_url(section) for section in ("collector", "operator")]
        wait_until(
            lambda: all(read_health(cluster, url) == {status} for url in urls), f"{urls} answer {status}", 60
        )

    wait_for_health(2, 200)
    report = scenario.client.seal_singleton(0)
    with stop_thread(cluster.nodes[2].process.pid, "node"):
        wait_for_health(2, 503)
        for section in ("collector", "operator"):
            response = cluster.endpoints.send_request(f"{cluster.nodes[2].get_url(section)}/healthz")
            assert b"consensus thread" in response.body
        assert scenario.client.post_reports(cluster.nodes[2].get_url("collector"), [report]) == [503]
        wait_for_health(1, 200)
    wait_for_health(2, 200)
