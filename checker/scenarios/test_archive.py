"""The archive, and the expiry of results."""

import json
import os

import pytest

from asterism_check.harness.leaks import sample_sealed_shares
from asterism_check.harness.object_store import ObjectStore
from asterism_check.polling import wait_until
from asterism_check.record.promises import find_violations
from asterism_check.record.recording_client import METRIC

ROWS_FILE = f"{METRIC.name}.jsonl"
JSONL_OPTION = '--set operator.archive.format="jsonl"'


def parse_rows(content):
    return [(row["values"], row["clients"], row["reports"]) for row in map(json.loads, content.splitlines())]


def fetch_final_rows(scenario, epoch):
    scenario.wait_for_close(epoch)
    url = scenario.cluster.list_urls("operator")[0]
    return wait_until(lambda: scenario.client.read_export(url, epoch), f"epoch {epoch} is exported").rows


def wait_for_expiry(cluster, epoch):
    running_nodes = [node for node in cluster.nodes.values() if node.process]
    wait_until(
        lambda: all(
            cluster.endpoints.query_operator(f"{node.get_url('operator')}/v1/epochs/{epoch}").status == 404
            and not node.list_files(f"results/{epoch}/*")
            for node in running_nodes
        ),
        f"epoch {epoch} has expired on all running nodes",
    )


def test_retention_waits_for_the_archive(create_scenario, tmp_path):
    archive_directory = tmp_path / "archive"
    archive_directory.mkdir()
    (archive_directory / "0").touch()  # A regular file at this path fails every write for epoch 0.
    scenario = create_scenario(
        "--epoch-length 15s --grace-period 2s --set operator.retention_epochs=1 "
        f'--set operator.archive.directory="{archive_directory}" {JSONL_OPTION}'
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
    wait_for_expiry(cluster, 0)
    assert parse_rows((archive_directory / "0" / ROWS_FILE).read_bytes()) == expected_rows
    model = scenario.client.load_model()
    archived_bytes = b"".join(path.read_bytes() for path in archive_directory.glob("0/*"))
    assert not any(share in archived_bytes for share in sample_sealed_shares(model, 0))
    assert find_violations(model) == []


def test_power_loss_while_archiving(create_scenario, tmp_path):
    """Three nodes share the directory. Whenever a manifest exists, its epoch is complete and durable."""
    archive_directory = tmp_path / "archive"
    metrics_path = tmp_path / "metrics.toml"
    metrics_path.write_text(METRIC.format_toml())
    scenario = create_scenario(
        f"--epoch-length 12s --grace-period 1s --metrics {metrics_path} "
        f'--set operator.archive.directory="{archive_directory}" {JSONL_OPTION}'
    )
    cluster = scenario.cluster
    scenario.start_servers()
    scenario.start_recorders()
    for node in cluster.nodes.values():
        node.set_control("fsync-path", "/archive")
        node.set_control("fsync-delay", 1000)  # Makes the archiving long enough to interrupt.
    for pattern in ("*", ROWS_FILE, "manifest.json"):
        epoch = scenario.schedule.get_current_epoch()
        directory = archive_directory / str(epoch)
        wait_until(
            lambda directory=directory, pattern=pattern: list(directory.glob(pattern)),
            f"{pattern} is archived",
        )
        cluster.simulate_power_loss(1, 2, 3)
        cluster.nodes[1].discard_unsynced_appends(directory.iterdir())
        contents = {path.name: path.read_bytes() for path in directory.iterdir()}
        cluster.start_nodes(1, 2, 3)
        expected_rows = fetch_final_rows(scenario, epoch)
        if "manifest.json" in contents:
            assert json.loads(contents["manifest.json"])
            assert parse_rows(contents[ROWS_FILE]) == expected_rows
        wait_until((directory / "manifest.json").exists, f"epoch {epoch} is archived")
        assert parse_rows((directory / ROWS_FILE).read_bytes()) == expected_rows
        scenario.wait_for_reveal()
    scenario.check_promises()


def test_expiry_repairs_the_archive_and_reaches_a_returning_node(create_scenario):
    scenario = create_scenario("--epoch-length 20s --grace-period 2s")
    cluster = scenario.start_with_load()
    expected_rows = fetch_final_rows(scenario, 0)
    scenario.check_promises()
    with pytest.raises(AssertionError, match="failed: (?s:.*)archive"):
        cluster.run_command("epoch", "expire", "--through=0", "--yes")
    assert fetch_final_rows(scenario, 0) == expected_rows

    cluster.kill_nodes(2)  # Only node 2 gets an archive, after the close.
    archive = '[operator.archive]\ndirectory = "archive"\nformat = "jsonl"\n'
    cluster.nodes[2].edit_config("[operator.listener]", f"{archive}[operator.listener]")
    cluster.start_nodes(2)
    directory = cluster.nodes[2].directory / "archive/0"
    wait_until((directory / "manifest.json").exists, "epoch 0 is archived")
    os.truncate(directory / ROWS_FILE, 10)
    cluster.wait_until_replicated()
    cluster.kill_nodes(3)
    scenario.wait_for_reveal()
    with pytest.raises(AssertionError, match="node 3 is down"):
        cluster.run_command("epoch", "expire", "--through=0", "--yes")
    assert fetch_final_rows(scenario, 0) == expected_rows
    cluster.run_command("epoch", "expire", "--through=0", "--yes", "--allow-unarchived")
    assert parse_rows((directory / ROWS_FILE).read_bytes()) == expected_rows
    assert cluster.nodes[3].list_files("results/0/*")
    cluster.start_nodes(3)
    wait_for_expiry(cluster, 0)


def test_retention_waits_for_a_failing_object_store(create_scenario, tmp_path):
    credentials_path = tmp_path / "credentials.toml"
    credentials_path.write_text('access_key_id = "check"\nsecret_access_key = "object-store-secret"\n')
    with ObjectStore() as store:
        settings = (
            f'endpoint="{store.url}",bucket="bucket",prefix="check",credentials_path="{credentials_path}"'
        )
        scenario = create_scenario(
            "--epoch-length 15s --grace-period 2s --set operator.retention_epochs=1 "
            f"--set operator.archive.s3={{{settings}}} {JSONL_OPTION}"
        )
        rows_path = f"/bucket/check/0/{ROWS_FILE}"
        store.failing_paths.add(rows_path)
        cluster = scenario.start_with_load()
        scenario.wait_for_close(2)
        scenario.check_promises()
        expected_rows = fetch_final_rows(scenario, 0)
        assert "/bucket/check/0/manifest.json" not in store.objects
        assert cluster.sum_series("asterism_archive_pending_epochs", 1) > 0

        store.failing_paths.clear()
        wait_for_expiry(cluster, 0)
        assert parse_rows(store.objects[rows_path]) == expected_rows
        assert not any("object-store-secret" in node.log_path.read_text() for node in cluster.nodes.values())
