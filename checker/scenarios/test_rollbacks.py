"""Old copies of a disk whose later state only a stopped node has seen."""

import os
import shutil
import signal
import time

import pytest

from asterism_check.record.recording_client import generate_values

RESTART_TIMEOUT_S = 60


def copy_data(node, copy_function=shutil.copy2):
    """Copies the data directory of a running node at one instant."""
    backup = node.directory / "backup"
    node.send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    shutil.copytree(
        node.data_directory, backup, ignore=shutil.ignore_patterns("reserve"), copy_function=copy_function
    )
    node.send_signal(signal.SIGCONT)
    return backup


def replace_directory(node, backup):
    node.erase_disk()
    backup.rename(node.data_directory)


def overwrite_files(node, backup):
    """As `cp -a backup/. data` does, after the files that the backup lacks are removed."""
    for path in node.list_files():
        if not (backup / path.relative_to(node.data_directory)).exists():
            path.unlink()
    shutil.copytree(backup, node.data_directory, dirs_exist_ok=True)


def replace_changed_files(node, backup, copy_function=shutil.copy2):
    """As `rsync -a --delete` does. It skips the anchor, which never changes."""
    for path in node.list_files():
        if path.name != "anchor":
            path.unlink()
    ignore = shutil.ignore_patterns("anchor")
    shutil.copytree(
        backup, node.data_directory, ignore=ignore, dirs_exist_ok=True, copy_function=copy_function
    )


def roll_back_invisibly(node, backup):
    """Leaves no trace in the file system, like the rollback of a mounted snapshot."""
    replace_changed_files(node, backup, shutil.copyfile)


def lose_sync_markers(node, backup):
    """Leaves only missing sync markers as a trace, like damage to the logs' last second."""
    roll_back_invisibly(node, backup)
    for path in node.list_files():
        if path.name == "synced":
            path.unlink()


def deliver_cohort(scenario, values, client_count, *node_ids):
    reports = scenario.client.seal_cohort(0, values, client_count)
    urls = scenario.cluster.list_urls("collector", *node_ids)
    assert scenario.client.deliver_reports(reports, urls, RESTART_TIMEOUT_S) == client_count


def restore_without_witness(scenario, restore, values, delay_s=0, is_one_object=False):
    """Only node 1, which is down, has the last 40 of 100 reports. Starts nodes 2 and 3."""
    cluster = scenario.cluster
    scenario.start_servers()
    deliver_cohort(scenario, values, 60)
    cluster.wait_until_replicated()
    cluster.kill_nodes(3)
    scenario.wait_for_reveal(1, 2)
    backup = copy_data(cluster.nodes[2])
    if is_one_object:
        deliver_cohort(scenario, values, 40, 1, 2)
    else:
        # The second object of node 1's stream has the position of the first, so the log shows the loss.
        deliver_cohort(scenario, values, 20, 1)
        deliver_cohort(scenario, values, 20, 1)
    time.sleep(delay_s)
    cluster.kill_nodes(1, 2)
    restore(cluster.nodes[2], backup)
    cluster.start_nodes(2, 3)


@pytest.mark.parametrize(
    ("restore", "save_delay_s", "witness_delay_s"),
    [
        pytest.param(roll_back_invisibly, 0, 10, marks=pytest.mark.short),
        (roll_back_invisibly, 2, 10),
        (replace_directory, 0, 10),
        (replace_directory, 0, 0),
        (replace_directory, 2, 3),
        (replace_directory, 2, 30),
        (overwrite_files, 0, 10),
        (replace_changed_files, 0, 10),
        (lose_sync_markers, 0, 10),
    ],
)
def test_restore_waits_for_its_witness(create_scenario, restore, save_delay_s, witness_delay_s):
    """Without `save_delay_s`, the witness is killed before it has saved what it saw of node 2."""
    scenario, values = create_scenario(), generate_values()
    restore_without_witness(scenario, restore, values, save_delay_s)
    scenario.start_recorders()
    time.sleep(witness_delay_s)
    scenario.cluster.start_nodes(1)
    scenario.cluster.wait_until_replicated()
    scenario.check_promises()
    for url in scenario.cluster.list_urls("operator"):
        assert scenario.client.read_export(url, 0).get_counts()[values][0] == 100
    assert not scenario.cluster.wait_for_status()["epochs"][0]["is_incomplete"]


@pytest.mark.parametrize("restore", [roll_back_invisibly, replace_directory])
def test_restore_that_lacks_only_the_last_object_loses_nothing(create_scenario, restore):
    """The log equals that of a crash before the object's commit, so node 2 may vote without its witness."""
    scenario, values = create_scenario(), generate_values()
    restore_without_witness(scenario, restore, values, 2, is_one_object=True)
    scenario.start_recorders()
    time.sleep(10)
    scenario.cluster.start_nodes(1)
    scenario.cluster.wait_until_replicated()
    scenario.check_promises()
    for url in scenario.cluster.list_urls("operator"):
        assert scenario.client.read_export(url, 0).get_counts()[values][0] == 100
    assert not scenario.cluster.wait_for_status()["epochs"][0]["is_incomplete"]


def change_file_status(node):
    """Renews the change time of every file, as a recursive `chown` does."""
    for path in node.list_files():
        status = path.stat()
        os.chown(path, status.st_uid, status.st_gid)


@pytest.mark.parametrize("has_chown", [False, pytest.param(True, marks=pytest.mark.short)])
def test_ordinary_restart_does_not_wait_for_a_stopped_node(create_scenario, has_chown):
    scenario = create_scenario()
    cluster = scenario.start_with_load()
    cluster.kill_nodes(1, 2, 3)
    if has_chown:
        change_file_status(cluster.nodes[2])
        change_file_status(cluster.nodes[3])
    cluster.start_nodes(2, 3)
    deliver_cohort(scenario, generate_values(), 50, 2, 3)
    cluster.start_nodes(1)
    scenario.check_promises()
    assert not cluster.wait_for_status()["epochs"][0]["is_incomplete"]


def test_copies_of_all_stopped_nodes_open_whole(create_scenario):
    scenario = create_scenario()
    cluster = scenario.start_with_load()
    cluster.kill_nodes(1, 2, 3)
    for node in cluster.nodes.values():
        backup = node.directory / "backup"
        shutil.copytree(node.data_directory, backup, ignore=shutil.ignore_patterns("reserve"))
        replace_directory(node, backup)
    cluster.start_nodes(1, 2, 3)
    deliver_cohort(scenario, generate_values(), 50)
    scenario.check_promises()
    assert not any("rebuilding" in node.log_path.read_text() for node in cluster.nodes.values())
