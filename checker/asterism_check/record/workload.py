"""The loops of the writer, reader and background processes. Each runs until `is_stopped()`."""

import json
import random
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

from ..client.randomness import EpochEndedError
from ..client.sealing import ClientState
from .history import Background
from .model import THRESHOLD
from .promises import CLOCK_TOLERANCE_S, MAX_REVEAL_LAG_S
from .recording_client import RecordingClient, generate_values

SENDER_COUNT = 16
REQUEST_INTERVAL_S = 0.04
READ_INTERVAL_S = 0.2
# Reports are drawn at random from a pool of this size, so a group's shares span several seconds of faults.
POOL_SIZE = 400
# With these errors the simulator exits before its first report, because it started during an outage.
SIMULATOR_STARTUP_ERRORS = ("no collector returned its configuration", "cannot read the counters")


def run_writer(client: RecordingClient, is_stopped: Callable[[], bool]) -> None:
    """Sends cohorts around the threshold, singly and in batches, with replays through any collector."""
    pool: list[bytes] = []
    sent: list[bytes] = []
    deliveries: list[Future[int]] = []
    with ThreadPoolExecutor(SENDER_COUNT) as senders:
        while not is_stopped():
            time.sleep(REQUEST_INTERVAL_S)
            deliveries = [delivery for delivery in deliveries if not delivery.done() or delivery.exception()]
            if len(pool) < POOL_SIZE:
                schedule = random.choice(client.schedules)
                epoch = schedule.get_current_epoch()
                try:
                    pool += seal_random_cohort(client, epoch)
                except EpochEndedError:
                    if time.time() < schedule.get_end_time(epoch) - CLOCK_TOLERANCE_S:
                        raise
                random.shuffle(pool)
            if pool and len(deliveries) < SENDER_COUNT:
                batch_size = random.choice((1, 1, 6, 16))
                batch, pool = pool[:batch_size], pool[batch_size:]
                replays = random.sample(sent, min(len(sent), batch_size // 6))
                sent += batch
                deliveries.append(
                    senders.submit(client.deliver_reports, batch + replays, None, MAX_REVEAL_LAG_S)
                )
    for delivery in deliveries:
        delivery.result()
    if pool:
        client.deliver_reports(pool)


def seal_random_cohort(client: RecordingClient, epoch: int) -> list[bytes]:
    values = generate_values()
    kind = random.choices(("boundary", "frequent", "repeated", "restored"), (6, 4, 1, 1))[0]
    if kind == "frequent":  # All writers share these rows, whose counts change between any two reads.
        return client.seal_cohort(epoch, tuple(random.choices(("común", ""), k=3)), 20, 2)
    if kind == "repeated":
        return client.seal_cohort(epoch, values, 8, 7)
    if kind == "restored":  # 49 clients, one of which loses its tag records and repeats its share.
        layers = ClientState().attach_shares(
            client.randomness.fetch_layers(client.get_metric(epoch), epoch, values)
        )
        repeats = [client.seal_layers(epoch, values, layers) for _ in range(4)]
        return client.seal_cohort(epoch, values, THRESHOLD - 2) + repeats
    # 49 to 51 clients share all values. Up to two more share a prefix, which moves the boundary inward.
    reports = client.seal_cohort(epoch, values, THRESHOLD + random.choice((-1, 0, 1)))
    sibling_values = generate_values(values[: random.randrange(3)])
    return reports + client.seal_cohort(epoch, sibling_values, random.randrange(3))


def run_readers(client: RecordingClient, is_stopped: Callable[[], bool]) -> None:
    """Reads the three latest epochs of each schedule from every node concurrently."""

    def poll_node(url: str) -> None:
        while not is_stopped():
            schedule, age = random.choice(client.schedules), random.choice((0, 0, 0, 1, 1, 2))
            epoch = max(schedule.get_first_epoch(), schedule.get_current_epoch() - age)
            client.read_export(url, epoch)
            client.read_totals(url, epoch)
            time.sleep(random.uniform(0, 2 * READ_INTERVAL_S))

    with ThreadPoolExecutor(len(client.endpoints.operator_urls)) as readers:
        list(readers.map(poll_node, client.endpoints.operator_urls))


def run_background(client: RecordingClient, is_stopped: Callable[[], bool], command: list[str]) -> None:
    """Repeats an `asterism simulate` command, which picks a new seed each time."""
    run_count = 0
    while not is_stopped():
        print(f"starting run {run_count + 1}", flush=True)
        result = subprocess.run([*command, "--json"], capture_output=True, text=True)
        if result.returncode != 0 and any(message in result.stderr for message in SIMULATOR_STARTUP_ERRORS):
            print(result.stderr, flush=True)
            time.sleep(1)
            continue
        if result.returncode != 0:
            raise RuntimeError(f"{command} failed: {result.stderr[-1000:]}")
        summary = json.loads(result.stdout)["simulation"]
        print(json.dumps(summary), flush=True)
        attempted_count = int(command[command.index("--reports") + 1])
        client.recorder.record_event(Background(attempted_count, attempted_count - summary["dropped_count"]))
        run_count += 1
    if run_count == 0:
        raise RuntimeError(f"{command} never started, so the scenario had no background load")
