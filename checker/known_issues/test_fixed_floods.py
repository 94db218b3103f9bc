"""A flood that fills the volumes stops only the flooded metrics."""

import shutil
import threading
import time
from contextlib import suppress
from functools import partial
from itertools import cycle
from pathlib import Path

from asterism_check.client.delivery import encrypt_upload, verify_named_configurations
from asterism_check.client.endpoints import Response
from asterism_check.client.sealing import Metric
from asterism_check.harness.mock_server import Request
from asterism_check.harness.server import Server
from asterism_check.polling import sleep_until, wait_until

from .bucket import Bucket
from .conftest import DeploymentFactory
from .deployment import METRIC, RESERVE_MIB, Deployment, format_schedule, seal_singletons
from .expectation import check_promise, poll_condition
from .volumes import set_free_space

# A report has 2 KiB.
FLOODED_METRIC = Metric("flooded", (("outer", 1000), ("inner", 1000)))
SMALL_METRICS = [Metric(f"small_{index}", ((f"value_{index}", 24),)) for index in range(10)]


def start_on_volumes(deployment: Deployment, flood_space_mib: int) -> None:
    """Leaves `flood_space_mib` above twice the reserve, where the collectors refuse a flooded metric."""
    deployment.mount_data_volumes(2 * RESERVE_MIB + flood_space_mib + 100)
    deployment.start_servers()
    time.sleep(3)
    for node in deployment.nodes.values():
        set_free_space(node, 2 * RESERVE_MIB + flood_space_mib)


def flood_until_refused(deployment: Deployment, epoch: int, *metrics: Metric) -> None:
    """Returns once the collectors have acknowledged no report of `metrics` for 8 s."""
    acknowledgement_time, reports = time.monotonic(), list[bytes]()
    while time.monotonic() < acknowledgement_time + 8:
        reports = reports or [each for metric in metrics for each in seal_singletons(metric, epoch, 250)]
        if 204 in deployment.post_reports(reports):
            acknowledgement_time, reports = time.monotonic(), []
        else:
            time.sleep(0.1)


def probe_metrics(deployment: Deployment, epoch: int, *metrics: Metric) -> bool:
    """Returns whether every collector acknowledges new reports of `metrics`."""
    reports = [report for metric in metrics for report in seal_singletons(metric, epoch, 5)]
    return all(deployment.post_reports(reports, node_id) == {204} for node_id in deployment.nodes)


def check_other_metrics(deployment: Deployment, epoch: int, *metrics: Metric) -> None:
    is_acknowledged = poll_condition(lambda: probe_metrics(deployment, epoch, *metrics), 20)
    free_mib = [shutil.disk_usage(node.data_directory).free >> 20 for node in deployment.nodes.values()]
    message = f"other metrics are refused with {free_mib} MiB free and {deployment.describe_causes()}"
    check_promise(is_acknowledged, message)


def test_drain_of_a_day_refuses_the_flood_of_a_week(create_deployment: DeploymentFactory) -> None:
    """The default schedule stands for the week, and one of 60 s for the day."""
    # The first day would end while 80 MiB are sealed.
    batches = [seal_singletons(FLOODED_METRIC, 0, 128) for _ in range(320)]
    deployment = create_deployment(
        "--relays=3 --epoch-length=1h --grace-period=5s --schedule=daily=60s", [FLOODED_METRIC]
    )
    cluster, day = deployment.cluster, deployment.client.schedules[1]
    start_on_volumes(deployment, 12)
    for relay in cluster.relays.values():
        relay.set_config_value("max_delay_ms", 1000)
        relay.start_process()
    cluster.wait_for_relays()

    def upload_batch(relay: Server, reports: list[bytes]) -> bool:
        """Uploads under the epoch of the shortest schedule, as a client does."""
        url, key = relay.get_url("relay"), bytes.fromhex(cluster.endpoints.verification_key)
        response = cluster.endpoints.send_request(f"{url}/v1/configuration?version=3")
        if response.status != 200:
            return False
        [configuration] = verify_named_configurations(response.body, key)
        upload = encrypt_upload(configuration, reports)
        response = cluster.endpoints.send_request(f"{url}/v1/uploads", upload.encode_body())
        return response.body == upload.compute_receipt()

    first_day = day.get_current_epoch()
    for relay, reports in zip(cycle(cluster.relays.values()), batches):
        wait_until(partial(upload_batch, relay, reports), "the relay confirms an upload")
    assert day.get_current_epoch() == first_day, "the flood has taken longer than a day"
    assert probe_metrics(deployment, 0, METRIC), "the other metric is refused before the day's drain"
    # The check ends before the next drain, during which the collectors take reports again.
    sleep_until(day.get_close_time(first_day) + 25)
    check_other_metrics(deployment, 0, METRIC)


def test_slow_close_refuses_the_flood_of_the_next_epoch(
    create_deployment: DeploymentFactory, tmp_path: Path
) -> None:
    """The store refuses the marker of the close for 40 s, and takes everything else."""
    with Bucket() as bucket:
        options = f"{format_schedule(600, 10, 45)} {bucket.format_init_options(tmp_path)}"
        deployment = create_deployment(options, [FLOODED_METRIC])
        start_on_volumes(deployment, 12)
        sleep_until(deployment.schedule.get_start_time(1) + 1)
        flood_until_refused(deployment, 1, FLOODED_METRIC)
        assert probe_metrics(deployment, 1, METRIC), "the other metric is refused before the close"
        close_time = deployment.schedule.get_close_time(0)

        def delay_close(request: Request) -> Response:
            if request.method == "PUT" and "/closes/" in request.path and time.time() < close_time + 40:
                return Response(503)
            return bucket.execute_request(request)

        bucket.handle_request = delay_close
        sleep_until(close_time)
        flood_until_refused(deployment, 1, FLOODED_METRIC)
        wait_until(lambda: deployment.fetch_epoch_state(0) == "closed", "epoch 0 is closed")
        check_other_metrics(deployment, 1, METRIC)


def test_flood_across_a_rollover_leaves_the_other_metrics(create_deployment: DeploymentFactory) -> None:
    deployment = create_deployment(format_schedule(600, 100, 300), [FLOODED_METRIC, *SMALL_METRICS])
    start_on_volumes(deployment, 220)
    assert probe_metrics(deployment, 0, *SMALL_METRICS)
    flood_until_refused(deployment, 0, FLOODED_METRIC)
    assert probe_metrics(deployment, 0, *SMALL_METRICS), "other metrics are refused before the rollover"
    sleep_until(deployment.schedule.get_start_time(1) + 2)
    assert probe_metrics(deployment, 1, *SMALL_METRICS), "the new epoch is refused before its flood"
    flood_until_refused(deployment, 1, FLOODED_METRIC)
    check_other_metrics(deployment, 1, *SMALL_METRICS)


def test_flood_is_refused_instead_of_a_popular_metric(
    create_deployment: DeploymentFactory,
) -> None:
    """The popular metric's 250 MiB are of one published value, and its clients have no sender token."""
    popular_metric = Metric("popular", (("first", 1000), ("second", 1000)))
    deployment = create_deployment("", [FLOODED_METRIC, popular_metric, *SMALL_METRICS])
    deployment.mount_data_volumes(600)
    deployment.start_servers()
    for _ in range(250):
        deployment.deliver_reports(deployment.seal_cohort("common", 500, 0, popular_metric))
    assert probe_metrics(deployment, 0, *SMALL_METRICS)
    time.sleep(5)
    for node in deployment.nodes.values():
        set_free_space(node, 2 * RESERVE_MIB + 10)
    flood_until_refused(deployment, 0, FLOODED_METRIC)
    check_other_metrics(deployment, 0, popular_metric, *SMALL_METRICS)


def test_flood_of_several_metrics_leaves_the_others(create_deployment: DeploymentFactory) -> None:
    flooded_metrics = [Metric(f"flooded_{index}", ((f"text_{index}", 1000),)) for index in range(4)]
    deployment = create_deployment("", [*flooded_metrics, *SMALL_METRICS])
    start_on_volumes(deployment, 20)
    assert probe_metrics(deployment, 0, *SMALL_METRICS)
    flood_until_refused(deployment, 0, *flooded_metrics)
    check_other_metrics(deployment, 0, *SMALL_METRICS)


def test_epoch_closes_despite_a_flood_during_its_rebuild(
    create_deployment: DeploymentFactory, tmp_path: Path
) -> None:
    """With `memory_budget_mib` 64 and 2 s per read, the replay is slower than the flood."""
    with Bucket() as bucket:
        options = f"{format_schedule(3600, 110)} {bucket.format_init_options(tmp_path)}"
        options += " --shard-count=2 --set=cluster.memory_budget_mib=64"
        deployment = create_deployment(options, [FLOODED_METRIC])
        for node in deployment.nodes.values():
            node.set_config_value("disk_reserve_mib", 24)
        deployment.mount_data_volumes(128)
        deployment.start_servers()
        flood_until_refused(deployment, 0, FLOODED_METRIC)

        def delay_read(request: Request) -> Response:
            time.sleep(2 * (request.method == "GET" and "/epochs/0/log/" in request.path.split("?")[0]))
            return bucket.execute_request(request)

        bucket.handle_request = delay_read
        deployment.erase_shards(1, 2)
        time.sleep(3)
        deployment.cluster.run_command("recover", "--yes")
        flood_until_refused(deployment, 0, FLOODED_METRIC)
        bucket.handle_request = bucket.execute_request
        sleep_until(deployment.schedule.get_close_time(0))
        is_closed = poll_condition(lambda: deployment.fetch_epoch_state(0) == "closed", 60)
        check_promise(is_closed, f"epoch 0 is not closed after 60 s, with {deployment.describe_causes()}")


def test_reads_and_the_close_go_on_beside_a_program_that_never_stops_writing(
    create_deployment: DeploymentFactory,
) -> None:
    deployment = create_deployment(format_schedule(600, 70))
    start_on_volumes(deployment, 12)
    deployment.deliver_cohort("common", 60)
    deployment.wait_for_counts({"common": 60})
    stop_event = threading.Event()

    def fill_volume(directory: Path) -> None:
        with (directory / "filler").open("ab", buffering=0) as file:
            while not stop_event.wait(0.005):
                with suppress(OSError):
                    while True:
                        file.write(bytes(4096))

    directories = [node.data_directory for node in deployment.nodes.values()]
    threads = [threading.Thread(target=fill_volume, args=(directory,)) for directory in directories]
    for thread in threads:
        thread.start()
    try:
        sleep_until(deployment.schedule.get_end_time(0) - 30)
        deployment.cluster.kill_nodes(1)
        deployment.wait_for_counts({"common": 60})
        deployment.cluster.start_nodes(1)
        wait_until(lambda: deployment.fetch_epoch_state(0) == "closed", "epoch 0 is closed", 90)
        deployment.wait_for_counts({"common": 60})
    finally:
        stop_event.set()
        for thread in threads:
            thread.join()


def test_close_empties_a_full_directory_of_the_report_log(create_deployment: DeploymentFactory) -> None:
    deployment = create_deployment(format_schedule(600, 60), [FLOODED_METRIC])
    deployment.mount_tmpfs(deployment.log_directory, 16)
    deployment.start_servers()
    deployment.deliver_cohort("common", 60)
    flood_until_refused(deployment, 0, FLOODED_METRIC)
    # Small objects take what the large ones have left.
    for metric, report_count in (FLOODED_METRIC, 16), (METRIC, 1):
        while deployment.post_reports(seal_singletons(metric, 0, report_count)) == {204}:
            pass
    assert time.time() < deployment.schedule.get_end_time(0), "the store has filled too late"
    wait_until(lambda: deployment.fetch_epoch_state(0) == "closed", "epoch 0 is closed", 90)
    deployment.wait_for_counts({"common": 60})
    wait_until(lambda: probe_metrics(deployment, 1, FLOODED_METRIC), "the next epoch takes reports")
