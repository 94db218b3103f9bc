"""The loss of a whole zone under upload load: its relays, a node and a randomness replica."""

import signal
import time
from itertools import combinations, permutations

import pytest
from test_relay_faults import start_uploads

from asterism_check.polling import wait_until

INIT_OPTIONS = "--relays 6 --zones a,b,c --randomness-nodes 3"
CLOSE_MARGIN_S = 10
ROUND_TRIPS_S = (0.08, 0.12, 0.15)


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


def separate_regions(cluster):
    """Region N has the node, the relay and the randomness replica with that number."""
    for source_id, target_id in permutations((1, 2, 3), 2):
        node, relay = cluster.nodes[target_id].config, cluster.relays[target_id].config["relay"]
        for address in (
            node["node"]["listen_address"],
            node["collector"]["listener"]["address"],
            relay["mixing"]["peer_listener"]["address"],
            cluster.randomness_replicas[target_id].config["randomness"]["listener"]["address"],
        ):
            port = int(address.split(":")[1])
            proxy_port = cluster.network.start_proxy(source_id, target_id, port)
            for servers in (cluster.nodes, cluster.relays):
                servers[source_id].set_control(f"port-{port}", proxy_port)
    for (left_id, right_id), round_trip_s in zip(combinations((1, 2, 3), 2), ROUND_TRIPS_S, strict=True):
        cluster.network.set_round_trip([left_id], [right_id], round_trip_s)


@pytest.mark.short
def test_distant_regions_publish_what_a_destroyed_one_has_confirmed(create_scenario):
    """The connections to the region stall without a reset, and it stays down."""
    scenario = create_scenario("--zones a,b,c --relay-zones a,b,c --randomness-nodes 3")
    separate_regions(scenario.cluster)
    cluster = start_uploads(scenario, max_delay_ms=1000)
    scenario.upload_cohort(1)
    cluster.network.partition_nodes([1], [2, 3])
    for server in (cluster.relays[1], cluster.nodes[1], cluster.randomness_replicas[1]):
        server.kill_process()
        server.erase_disk()
    for relay_id in (2, 3):
        scenario.upload_cohort(relay_id)
    scenario.check_promises()
    assert [each["epoch"] for each in cluster.wait_for_status()["epochs"] if each["is_incomplete"]] == []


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
