"""An epoch has one randomness key."""

import json
import shutil
import subprocess
import time

from asterism_check.client.randomness import RandomnessClient
from asterism_check.polling import sleep_until, wait_until
from asterism_check.record.recording_client import generate_values


def test_replica_restored_from_before_a_reseed(create_scenario):
    scenario = create_scenario("--epoch-length 50s --grace-period 2s")
    scenario.start_servers()
    cluster, client = scenario.cluster, scenario.client
    replica, peer = cluster.randomness_replicas.values()

    def run_randomness_command(*arguments):
        config = f"--config={replica.directory / 'config.toml'}"
        return subprocess.run([cluster.binary, "randomness", *arguments, config]).returncode == 0

    def fetch_key(url):
        response = cluster.endpoints.send_request(url)
        return json.loads(response.body)["public_keys"].get("1") if response.status == 200 else None

    def is_key_committed():
        url = f"{cluster.nodes[1].get_url('collector')}/v1/config"
        config = json.loads(cluster.endpoints.send_request(url).body)
        return config.get("current_epoch") == 1 and "1" in config["public_keys"]

    backup_directory = shutil.copytree(replica.data_directory, scenario.directory / "backup")
    assert run_randomness_command("reseed", "--first-epoch=1")
    sleep_until(scenario.schedule.get_end_time(0))
    values, keys_url = generate_values(), f"{replica.get_url('randomness')}/v1/keys"
    assert client.deliver_reports(client.seal_cohort(1, values, 30)) == 30
    first_key = fetch_key(keys_url)
    wait_until(is_key_committed, "the cluster has committed the key", 5)

    replica.kill_process()
    peer.kill_process()
    shutil.copytree(backup_directory, replica.data_directory, dirs_exist_ok=True)
    replica.start_process()
    wait_until(lambda: run_randomness_command("confirm-epoch", "1"), "the restored replica is in epoch 1")
    assert wait_until(lambda: fetch_key(keys_url), "the restored replica serves") != first_key
    cluster.simulate_power_loss(1, 2, 3)
    cluster.start_nodes(1, 2, 3)
    cluster.wait_until_ready()
    for _ in range(5):
        assert {fetch_key(f"{url}/v1/config") for url in cluster.list_urls("collector")} == {first_key}
        time.sleep(1)
    wait_until(
        lambda: "randomness_keys_differ" in json.dumps(cluster.wait_for_status()),
        "the status has the conflict",
    )

    peer.start_process()
    wait_until(lambda: fetch_key(keys_url) == first_key, "the restored replica has the reseed")
    client.randomness = RandomnessClient(cluster.endpoints)
    assert client.deliver_reports(client.seal_cohort(1, values, 30)) == 30
    scenario.check_promises()
