"""Uploads while relays, nodes and randomness replicas fail. A receipt counts as an acknowledgement."""

import random
import shutil
import signal
import time

import pytest

from asterism_check.harness.server import FAKETIME_LIBRARIES
from asterism_check.polling import sleep_until, wait_until
from asterism_check.record.recording_client import generate_values

WEEK_S = 604_800
# Every fault finds confirmed envelopes in the spools.
MAX_DELAY_MS = 4000
# A relay answers 500 if it has begun to write.
FAILURE_STATUSES = (500, 503)
needs_faketime = pytest.mark.skipif(not FAKETIME_LIBRARIES, reason="libfaketime is not installed")


def start_uploads(scenario, max_delay_ms=MAX_DELAY_MS, **relay_settings):
    cluster = scenario.start_with_relays(max_delay_ms=max_delay_ms, **relay_settings)
    scenario.start_recorders("upload")
    wait_until(
        lambda: all(cluster.sum_relay_series("pending_envelopes", each) > 100 for each in cluster.relays),
        "every relay has a backlog",
    )
    return cluster


def copy_spool(relay):
    backup = relay.directory / "backup"
    shutil.rmtree(backup, ignore_errors=True)
    relay.send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    shutil.copytree(relay.data_directory, backup)
    relay.send_signal(signal.SIGCONT)
    return backup


def restore_spool(relay, backup):
    relay.kill_process()
    relay.erase_disk()
    backup.rename(relay.data_directory)


def erase_spool(relay):
    relay.kill_process()
    relay.erase_disk()


def roll_back_spool(relay):
    backup = copy_spool(relay)
    time.sleep(2)
    restore_spool(relay, backup)


def flip_bits(relay):
    relay.kill_process()
    for path in relay.list_files():
        if path.stat().st_size:
            relay.flip_bit(path)


def truncate_files(relay):
    relay.kill_process()
    for path in relay.list_files():
        path.write_bytes(path.read_bytes()[: random.randrange(path.stat().st_size + 1)])


DISK_FAULTS = [erase_spool, roll_back_spool, flip_bits, truncate_files]


@pytest.mark.short
def test_relay_freeze_disk_loss_and_power_loss(create_scenario):
    scenario = create_scenario()
    cluster = start_uploads(scenario, 1000)
    cluster.relays[1].send_signal(signal.SIGSTOP)
    scenario.upload_cohort(3)
    cluster.relays[1].send_signal(signal.SIGCONT)
    scenario.upload_cohort(2)
    erase_spool(cluster.relays[2])
    cluster.relays[2].start_process()
    cluster.wait_for_relays()
    scenario.upload_cohort(2)
    for relay in cluster.relays.values():
        relay.send_signal(signal.SIGKILL)
    for relay in cluster.relays.values():
        relay.simulate_power_loss()
        relay.start_process()
    scenario.check_promises()


@pytest.mark.parametrize("max_delay_ms", [MAX_DELAY_MS, 15_000])
@pytest.mark.parametrize("damage", DISK_FAULTS)
def test_relay_disks_fail_in_turn(create_scenario, damage, max_delay_ms):
    """The next disk fails as soon as `/healthz` of the previous relay is 200."""
    scenario = create_scenario()
    cluster = start_uploads(scenario, max_delay_ms)
    for relay_id in (1, 2, 3, 2, 1, 3):
        damage(cluster.relays[relay_id])
        cluster.relays[relay_id].start_process()
        cluster.wait_for_relays(relay_id)
    scenario.stop_load()
    scenario.wait_for_empty_spools(120 + 21 * max_delay_ms / 1000)
    scenario.check_promises()


def test_truncated_overdue_journal_gets_an_owner(create_scenario):
    """Its writer and the holder of the longer copy both claim it. The pause prevents an earlier takeover."""
    scenario = create_scenario()
    cluster = start_uploads(scenario)
    writer, *peers = cluster.relays.values()
    for _ in range(12):
        for peer in peers:
            peer.send_signal(signal.SIGSTOP)
        truncate_files(writer)
        time.sleep(MAX_DELAY_MS / 1000 + random.random())
        writer.start_process()
        for peer in peers:
            peer.send_signal(signal.SIGCONT)
        cluster.wait_for_relays()
        time.sleep(1 + random.random())
    scenario.check_promises()


@pytest.mark.parametrize(
    "fault", [signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM], ids=lambda each: each.name
)
def test_relay_that_never_returns(create_scenario, fault):
    """Once `single_copy_segments` is 0, a second disk is lost."""
    scenario = create_scenario()
    cluster = start_uploads(scenario)
    cluster.relays[1].send_signal(fault)
    for relay_id in (2, 3):
        scenario.upload_cohort(relay_id)
    time.sleep(5)
    cluster.relays[1].kill_process()
    wait_until(lambda: cluster.sum_relay_series("single_copy_segments") == 0, "all segments have two copies")
    erase_spool(cluster.relays[2])
    cluster.relays[2].start_process()
    scenario.check_promises()


def test_lone_relay_refuses_uploads_and_delivers_its_files(create_scenario):
    scenario = create_scenario()
    cluster, uploader = start_uploads(scenario), scenario.uploader
    cluster.relays[2].send_signal(signal.SIGSTOP)
    cluster.relays[3].kill_process()
    reports, url = uploader.seal_cohort(0, generate_values(), 8), cluster.relays[1].get_url("relay")
    upload = uploader.encrypt_reports(reports)
    assert uploader.post_upload(url, upload, reports, timeout_s=30).status in FAILURE_STATUSES
    wait_until(lambda: cluster.endpoints.send_request(f"{url}/healthz").status == 503, "relay 1 is unhealthy")
    assert uploader.post_upload(url, upload, reports).status == 503
    cluster.relays[2].simulate_power_loss()
    scenario.wait_for_empty_spools()
    for relay_id in (2, 3):
        cluster.relays[relay_id].start_process()
    scenario.check_promises()


@pytest.mark.parametrize("control", ["fail-fsync", "fsync-delay"])
def test_relay_fsync_fails_or_hangs(create_scenario, control):
    """The relays with the failing disks then lose power, and the third loses its disk."""
    scenario = create_scenario()
    cluster, uploader = start_uploads(scenario), scenario.uploader
    for relay_id in (1, 2):
        cluster.relays[relay_id].set_control(control, 600_000)
        if relay_id == 1:
            scenario.upload_cohort(3)
        time.sleep(3)
    for url in cluster.endpoints.relay_urls:
        reports = uploader.seal_cohort(0, generate_values(), 8)
        upload = uploader.encrypt_reports(reports)
        assert uploader.post_upload(url, upload, reports, timeout_s=30).status in FAILURE_STATUSES
    for relay_id in (1, 2):
        cluster.relays[relay_id].simulate_power_loss()
        cluster.relays[relay_id].set_control(control, 0)
        cluster.relays[relay_id].start_process()
    cluster.wait_for_relays()
    erase_spool(cluster.relays[3])
    cluster.relays[3].start_process()
    scenario.check_promises()


def test_relays_confirm_uploads_through_a_cluster_outage(create_scenario):
    """Every relay restarts during the outage, and one then loses its disk."""
    scenario = create_scenario()
    cluster = start_uploads(scenario)
    cluster.simulate_power_loss(1, 2, 3)
    time.sleep(12)
    for relay in cluster.relays.values():
        relay.simulate_power_loss()
        relay.start_process()
    for relay_id, url in enumerate(cluster.endpoints.relay_urls, 1):
        wait_until(lambda url=url: scenario.uploader.fetch_configuration(url), f"{url} is configured", 30)
        scenario.upload_cohort(relay_id)
    erase_spool(cluster.relays[1])
    scenario.upload_cohort()
    cluster.relays[1].start_process()
    time.sleep(5)
    cluster.start_nodes(1, 2, 3)
    scenario.check_promises()


def test_full_spool_refuses_uploads_and_evicts_nothing(create_scenario):
    scenario = create_scenario()
    cluster, uploader = start_uploads(scenario, max_spool_mib=2), scenario.uploader
    cluster.kill_nodes(1, 2, 3)

    def is_refused(url):
        reports = uploader.seal_cohort(0, generate_values(), 200)
        return uploader.post_upload(url, uploader.encrypt_reports(reports), reports).status == 503

    wait_until(lambda: all(map(is_refused, cluster.endpoints.relay_urls)), "every relay refuses uploads")
    assert cluster.sum_relay_series('refusals_total{reason="full"}') > 0
    time.sleep(5)
    for relay in cluster.relays.values():
        assert sum(len(content) for _, content in relay.read_files()) < 4 << 20
    erase_spool(cluster.relays[1])
    cluster.relays[1].start_process()
    cluster.relays[2].simulate_power_loss()
    cluster.relays[2].start_process()
    time.sleep(5)
    cluster.start_nodes(1, 2, 3)
    scenario.check_promises()


@pytest.mark.parametrize("blocked", ["gateways", "gateway_responses", "peers"])
def test_partitioned_relay(create_scenario, blocked):
    """Relay 1 stays cut off until the history is checked."""
    scenario = create_scenario()
    cluster = scenario.cluster
    addresses = {
        index: node.config["collector"]["listener"]["address"] for index, node in cluster.nodes.items()
    }
    for index, relay in cluster.relays.items():
        addresses[-index] = relay.config["relay"]["mixing"]["peer_listener"]["address"]
    for source_id, relay in cluster.relays.items():
        for target_id, address in addresses.items():
            port = int(address.split(":")[1])
            relay.set_control(f"port-{port}", cluster.network.start_proxy(-source_id, target_id, port))
    start_uploads(scenario)
    if blocked == "gateway_responses":
        cluster.network.block_links(cluster.nodes, [-1])
    else:
        cluster.network.partition_nodes([-1], list(cluster.nodes) if blocked == "gateways" else [-2, -3])
    time.sleep(20)
    scenario.upload_cohort()
    scenario.check_promises()


@needs_faketime
@pytest.mark.parametrize("relay_ids", [(1,), (1, 2, 3)], ids=["one", "all"])
@pytest.mark.parametrize("offset_s", [3 * WEEK_S, -3 * WEEK_S])
def test_relay_with_a_wrong_clock(create_scenario, relay_ids, offset_s):
    """The relays restart with that clock during an outage of the cluster."""
    scenario = create_scenario("--epoch-length 90s --grace-period 30s")
    for relay in scenario.cluster.relays.values():
        relay.set_clock_offset(0)
    cluster = start_uploads(scenario)
    for relay_id in relay_ids:
        cluster.relays[relay_id].set_clock_offset(offset_s)
    time.sleep(3)
    cluster.kill_nodes(1, 2, 3)
    for relay in cluster.relays.values():
        relay.kill_process()
        relay.start_process()
    time.sleep(8)
    cluster.start_nodes(1, 2, 3)
    if len(relay_ids) > 1:
        # A relay with such a clock admits no upload, but delivers what it has.
        scenario.wait_for_empty_spools()
        for relay in cluster.relays.values():
            relay.set_clock_offset(0)
        cluster.wait_for_relays()
    scenario.upload_cohort()
    scenario.wait_for_deletion(0)
    scenario.check_promises()


def test_uploads_across_closes_with_a_failing_relay(create_scenario):
    """A relay fails just before each upload deadline, and stays down through the close."""
    scenario = create_scenario("--epoch-length 40s --grace-period 24s")
    cluster, uploader = start_uploads(scenario, 480_000), scenario.uploader
    for relay in cluster.relays.values():
        cluster.wait_for_relays()
        epoch = scenario.schedule.get_current_epoch()
        url, close_time = relay.get_url("relay"), scenario.schedule.get_close_time(epoch)
        reports, late_reports = (uploader.seal_cohort(epoch, generate_values(), 50) for _ in range(2))
        sleep_until(close_time - 14)
        assert uploader.deliver_reports(reports, [url]) == 50
        relay.simulate_power_loss()
        sleep_until(close_time - 11)
        assert uploader.deliver_reports(late_reports) == 0
        scenario.wait_for_close(epoch)
        relay.start_process()
    scenario.stop_load()
    scenario.wait_for_close(scenario.schedule.get_current_epoch())
    scenario.wait_for_empty_spools(10)
    scenario.check_promises()


def test_spool_is_counted_and_deleted_after_a_close_that_the_cluster_misses(create_scenario):
    """Relay 2 is down at the close, relay 3 is frozen, and relay 1 later gets an old disk."""
    scenario = create_scenario("--epoch-length 20s --grace-period 8s")
    cluster, uploader = scenario.start_with_relays(), scenario.uploader
    cluster.kill_nodes(1, 2, 3)
    for relay_id in cluster.relays:
        scenario.upload_cohort(relay_id, client_count=64)
    backup = copy_spool(cluster.relays[1])
    cluster.relays[2].kill_process()
    cluster.relays[3].send_signal(signal.SIGSTOP)
    sleep_until(scenario.schedule.get_close_time(0) + 3)
    cluster.relays[3].send_signal(signal.SIGCONT)
    cluster.relays[2].start_process()
    cluster.start_nodes(1, 2, 3)
    scenario.wait_for_close(0)
    scenario.wait_for_empty_spools(10)
    restore_spool(cluster.relays[1], backup)
    cluster.relays[1].start_process()
    scenario.wait_for_empty_spools(10)
    assert uploader.deliver_reports([uploader.seal_singleton(0)]) == 0
    assert "relay_envelopes_lost" not in str(cluster.wait_for_status())
    scenario.check_promises()


@pytest.mark.parametrize("seed", range(4))
def test_overlapping_relay_faults(create_scenario, seed):
    """Each round has a fault of a relay's process, one of another relay's disk, and one of other servers."""
    scenario, generator = create_scenario("--epoch-length 40s --grace-period 120s"), random.Random(seed)
    cluster = start_uploads(scenario)
    for _ in range(10):
        relay, damaged_relay = generator.sample(list(cluster.relays.values()), 2)
        others = generator.sample([*cluster.nodes.values(), cluster.randomness_replicas[1]], 2)
        frozen = []
        for server in [relay, *others]:
            if generator.random() < 0.4:
                server.send_signal(signal.SIGSTOP)
                frozen.append(server)
            else:
                server.simulate_power_loss()
            time.sleep(generator.uniform(0, 1))
        generator.choice(DISK_FAULTS)(damaged_relay)
        for server in generator.sample([relay, damaged_relay, *others], 4):
            time.sleep(generator.uniform(0, 2))
            server.send_signal(signal.SIGCONT) if server in frozen else server.start_process()
        wait_until(lambda: cluster.sum_relay_series("reachable_peers") == 6, "all relays reach each other")
        cluster.wait_for_relays()
    scenario.check_promises()
