"""Copies of replaced disks, the keys of closed epochs, and stray files."""

import os
import signal
from itertools import permutations

import pytest
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from test_receipts import fetch_epoch_status, format_weekly_schedule
from test_rollbacks import copy_data, replace_directory

from asterism_check.client.oblivious_http import X25519_ID, expand_labeled, extract_labeled
from asterism_check.harness.leaks import find_files
from asterism_check.polling import wait_until


def derive_private_key(key_material):
    """`DeriveKeyPair` of RFC 9180."""
    suite = b"KEM" + X25519_ID
    secret = extract_labeled(suite, b"", b"dkp_prk", key_material)
    return X25519PrivateKey.from_private_bytes(expand_labeled(suite, secret, b"sk", b"", 32))


def find_hash_key(node, envelope_key):
    """Returns the 32 bytes of the metadata from which `envelope_key` derives, and the private key."""
    content = b"".join(
        content.rstrip(b"\0") for path, content in node.read_files() if "metadata" in path.parts
    )
    for offset in range(len(content)):
        private_key = derive_private_key(b"asterism envelope key" + content[offset : offset + 32])
        if private_key.public_key().public_bytes_raw() == envelope_key:
            return [content[offset : offset + 32], private_key.private_bytes_raw()]
    raise AssertionError(f"the metadata of {node.directory.name} lacks the key of an open epoch")


@pytest.mark.parametrize("erased_ids", list(permutations((1, 2, 3))), ids=str)
def test_copies_of_replaced_disks_are_rebuilt(create_scenario, erased_ids):
    scenario = create_scenario()
    cluster, backups = scenario.start_with_load(), {}
    for node_id in (3, 1):
        backups[node_id] = copy_data(cluster.nodes[node_id])
        scenario.wait_for_reveal()
    for index, node_id in enumerate((*erased_ids, 3, 1)):
        node = cluster.nodes[node_id]
        cluster.run_command("node", "check-stop", str(node_id), "--wait=2m")
        cluster.kill_nodes(node_id)
        node.erase_disk() if index < 3 else replace_directory(node, backups[node_id])
        cluster.start_nodes(node_id)
        cluster.wait_until_ready(node_id)
    cluster.wait_until_replicated()
    scenario.check_promises()


@pytest.mark.parametrize("fault", ["none", "down", "paused", "restored", "erased"])
def test_no_file_has_the_key_of_a_deleted_epoch(create_scenario, fault):
    """`fault` is the state of node 3 at the close."""
    scenario = create_scenario(format_weekly_schedule(25, "6s"))
    cluster = scenario.start_with_relays()
    scenario.upload_cohort()
    node = cluster.nodes[3]
    keys = find_hash_key(node, scenario.uploader.configurations[0].envelope_key)
    backup = copy_data(node)
    if fault == "paused":
        node.send_signal(signal.SIGSTOP)
    elif fault != "none":
        node.simulate_power_loss()
    if fault == "restored":
        replace_directory(node, backup)
    elif fault == "erased":
        node.erase_disk()
    scenario.wait_for_close(0, 1, 2)
    node.send_signal(signal.SIGCONT) if node.process else node.start_process()

    def is_confirmed():
        # A node that has not learned of the close yet lists no pending deletion either.
        status = fetch_epoch_status(cluster, 0)
        return status["state"] == "closed" and not status["pending_deletions"]

    wait_until(is_confirmed, "every node confirms")
    assert not find_files(cluster, keys + [key.hex().encode() for key in keys])


def test_stray_files_in_every_directory_stop_no_server(create_scenario):
    scenario = create_scenario("--epoch-length 30s --grace-period 6s")
    cluster = scenario.start_with_relays()
    scenario.start_recorders("upload")
    scenario.wait_for_close(0)
    for server in cluster.list_servers():
        server.kill_process(signal.SIGTERM)
        for parent, _, _ in list(os.walk(server.data_directory)):
            os.mkdir(f"{parent}/lost+found")
            for name in (".DS_Store", "notes.txt", "0.bak", "99999999999999999999999", "\udcff"):
                with open(f"{parent}/{name}", "w") as file:
                    file.write("stray")
        server.start_process()
        cluster.wait_until_replicated()
        cluster.wait_for_relays()
    assert cluster.nodes[3].list_files("files/notes.txt")
    scenario.wait_for_deletion(1)
    scenario.stop_load()
    for relay in cluster.relays.values():
        for path, content in relay.read_files():
            if content == b"stray":
                path.unlink()
    scenario.check_promises()
