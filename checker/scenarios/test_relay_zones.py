"""The loss of a whole zone under upload load: its relays, a node and a randomness replica."""

import signal
import time

import pytest
from test_relay_faults import start_uploads

from asterism_check.polling import wait_until

INIT_OPTIONS = "--relays 6 --zones a,b,c --randomness-nodes 3"
CLOSE_MARGIN_S = 10


def wait_for_zones(cluster, zones):
    def is_tolerant():
        status = cluster.wait_for_status()
        codes = [cause["code"] for cause in status["health"]["causes"]]
        reported_zones = "".join(relay["zone"] for relay in status["relays"])
        return reported_zones == zones and "relay_zone_dependency" not in codes

    wait_until(is_tolerant, f"the relays are in the zones {zones}, and depend on none")


def destroy_zone(cluster):
    servers = [cluster.relays[1], cluster.relays[2], cluster.nodes[1], cluster.randomness_replicas[1]]
    for server in servers:
        server.send_signal(signal.SIGKILL)
    for server in servers:
        server.kill_process()
        server.erase_disk()
    return servers


def check_return_of_zone(scenario, servers):
    for server in servers:
        server.start_process()
    scenario.cluster.wait_for_relays()
    scenario.check_promises()
    epochs = scenario.cluster.wait_for_status()["epochs"]
    assert [each["epoch"] for each in epochs if each["is_incomplete"]] == []


@pytest.mark.short
def test_destroyed_zone_loses_nothing_and_delays_no_close(create_scenario):
    scenario = create_scenario(
        f"{INIT_OPTIONS} --relay-zones a,a,b,b,c,c --epoch-length 20s --grace-period 6s"
    )
    cluster = start_uploads(scenario)
    wait_for_zones(cluster, "aabbcc")
    epoch = scenario.schedule.get_current_epoch()
    for relay_id in (1, 2):
        scenario.upload_cohort(relay_id)
    servers = destroy_zone(cluster)
    for relay_id in range(3, 7):
        scenario.upload_cohort(relay_id)
    scenario.wait_for_close(epoch)
    assert time.time() < scenario.schedule.get_close_time(epoch) + CLOSE_MARGIN_S
    check_return_of_zone(scenario, servers)


def test_running_fleet_gets_zones(create_scenario):
    scenario = create_scenario(INIT_OPTIONS)
    cluster = scenario.start_with_relays(max_delay_ms=2000)
    scenario.start_recorders("upload")
    codes = [cause["code"] for cause in cluster.wait_for_status()["health"]["causes"]]
    assert "relay_zones_missing" in codes
    cluster.run_command("relay", "set-zones", "a,a,b,b,c,c")
    for relay in cluster.relays.values():
        relay.kill_process(signal.SIGTERM)
        relay.start_process()
        cluster.wait_for_relays()
    wait_for_zones(cluster, "aabbcc")
    assert ["relay-3", "b"] in [line.split()[:2] for line in cluster.run_command("status").splitlines()]
    scenario.upload_cohort(1)
    check_return_of_zone(scenario, destroy_zone(cluster))
