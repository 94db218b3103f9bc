"""The Rust client, the TypeScript client and `submit` against running clusters."""

import gzip
import json
import random
import shutil
import signal
import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from io import BytesIO
from itertools import count

import pytest
from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from asterism_check.client import oblivious_http
from asterism_check.client.endpoints import NO_RESPONSE, Response
from asterism_check.client.sealing import Metric
from asterism_check.harness.mock_server import MockServer, forward_request
from asterism_check.harness.scripted_client import PATHS, build_options
from asterism_check.polling import sleep_until, wait_until
from asterism_check.record.model import THRESHOLD
from asterism_check.record.recording_client import METRIC, generate_values

UNREGISTERED_METRIC = Metric("check.unregistered", METRIC.attributes)
# Several rounds of a loopback relay, in which a report that must not count would arrive.
SETTLE_TIME_S = 6
REQUEST_TIMEOUT_S = 30
DAMAGE = {
    "delete": lambda path: path.unlink(),
    "empty": lambda path: path.write_bytes(b""),
    "halve": lambda path: path.write_bytes(path.read_bytes()[: path.stat().st_size // 2]),
}


def start_scenario(create_scenario, init_options=""):
    scenario = create_scenario(init_options)
    scenario.start_with_relays()
    return scenario


def reveal_values(scenario, epoch=0):
    """Returns a new measurement that is published, so that each further share and report is visible."""
    values = generate_values()
    assert scenario.client.deliver_reports(scenario.client.seal_cohort(epoch, values, THRESHOLD)) == THRESHOLD
    return values


def read_added_counts(scenario, values, epoch=0):
    """Returns the clients and reports beyond those of `reveal_values`."""
    url = scenario.cluster.list_urls("operator")[0]
    export = wait_until(lambda: scenario.client.read_export(url, epoch), f"epoch {epoch} is readable")
    return tuple(count - THRESHOLD for count in export.get_counts().get(values, (0, 0)))


def check_added_counts(scenario, expected_counts, epoch=0):
    """`expected_counts` maps measurements to their added clients and reports."""

    def read_counts():
        return {values: read_added_counts(scenario, values, epoch) for values in expected_counts}

    wait_until(
        lambda: all(counts[1] >= expected_counts[values][1] for values, counts in read_counts().items()),
        f"{expected_counts} are counted",
    )
    time.sleep(SETTLE_TIME_S)
    assert read_counts() == expected_counts


def list_store_files(directory):
    return sorted(path for path in directory.rglob("*") if path.is_file())


def route_through_proxy(options, proxy):
    """Replaces the destination of the reports with `proxy`."""
    if options["oblivious_relay"]:
        return options | {"oblivious_relay": (f"{proxy.url}/", options["oblivious_relay"][1])}
    return options | {"relay_urls" if options["relay_urls"] else "collector_urls": [proxy.url]}


def is_evaluation(request):
    return "/evaluate" in request.path


def omit_evaluations(requests):
    return [request for request in requests if not is_evaluation(request)]


def get_upstream_url(cluster, path):
    return (cluster.endpoints.collector_urls if path == "direct" else cluster.endpoints.relay_urls)[0]


@pytest.mark.parametrize("paths", [("mixing",), ("direct",), PATHS], ids="-".join)
def test_store_that_switches_schedules_is_one_client(create_scenario, start_client, tmp_path, paths):
    scenarios = [start_scenario(create_scenario, options) for options in ("", "--epoch-length 1d")]
    client, measurements = start_client(), [reveal_values(scenario) for scenario in scenarios]
    for index in range(50):
        for scenario, values in zip(scenarios, measurements, strict=True):
            client.open_store(tmp_path / "store", build_options(scenario.cluster, paths[index % len(paths)]))
            client.record_values(values)
            assert client.flush_reports() == 0
    for scenario, values in zip(scenarios, measurements, strict=True):
        check_added_counts(scenario, {values: (1, 50)})


@pytest.mark.parametrize("path", ["mixing", "direct"])
def test_partial_loss_of_a_store_gives_no_second_share(create_scenario, start_client, tmp_path, path):
    """Each file is damaged in each way, and each damage is followed by two starts."""
    scenario = start_scenario(create_scenario)
    client, options, measurements = start_client(), build_options(scenario.cluster, path), {}
    for name, damage in DAMAGE.items():
        for file_index in count():
            store, values = tmp_path / f"{name}-{file_index}", reveal_values(scenario)
            client.open_store(store, options)
            client.record_values(values)
            assert client.flush_reports() == 0
            client.open_store(tmp_path / "other", options)
            if file_index == len(files := list_store_files(store)):
                break
            damage(files[file_index])
            measurements[values] = name, files[file_index].name
            for _ in range(2):
                client.open_store(store, options)
                client.record_values(values)
                client.flush_reports(1.5)
                client.open_store(tmp_path / "other", options)
    time.sleep(SETTLE_TIME_S)
    client_counts = {key: read_added_counts(scenario, values)[0] for values, key in measurements.items()}
    assert set(client_counts.values()) == {1}, client_counts


@pytest.mark.parametrize("path", ["mixing", "direct"])
def test_opt_out_erases_values_and_gives_no_second_share(create_scenario, start_client, tmp_path, path):
    scenario = start_scenario(create_scenario, "--epoch-length 45s --grace-period 20s")
    client, store, options = start_client(), tmp_path / "store", build_options(scenario.cluster, path)
    values, erased_values = reveal_values(scenario), reveal_values(scenario)
    client.open_store(store, options)
    client.record_values(values)
    assert client.flush_reports() == 0
    client.record_values(erased_values)

    def has_plaintext():
        texts = [encode(erased_values[0]) for encode in (str, lambda text: text.encode().hex())]
        return any(text.encode() in file.read_bytes() for file in list_store_files(store) for text in texts)

    assert has_plaintext()
    assert client.run_command("disable").pending_count == 0
    client.kill_process()
    client = start_client()
    client.open_store(store, options)
    client.record_values(erased_values)
    assert not has_plaintext()
    for command in ("enable", "disable", "enable"):
        client.run_command(command)
        client.record_values(values)
        client.flush_reports(1)
    check_added_counts(scenario, {values: (1, 1), erased_values: (0, 0)})
    sleep_until(scenario.schedule.get_end_time(0) + 3)
    assert scenario.client.deliver_reports(scenario.client.seal_cohort(1, values, THRESHOLD)) == THRESHOLD
    client.open_store(store, options)
    assert client.flush_reports() == 0
    check_added_counts(scenario, {values: (1, 1)}, 1)


@pytest.mark.parametrize("path", PATHS)
def test_unregistered_metric_blocks_no_other(create_scenario, start_client, tmp_path, path):
    scenario = start_scenario(create_scenario)
    options = build_options(scenario.cluster, path, (UNREGISTERED_METRIC, METRIC)) | {"max_pending_count": 40}
    client, values = start_client(), reveal_values(scenario)
    client.open_store(tmp_path / "store", options)
    for _ in range(40):
        client.record_values(generate_values(), UNREGISTERED_METRIC)
    assert client.run_command("record", metric_name=UNREGISTERED_METRIC.name, values=values).error
    for _ in range(3):
        client.record_values(values)
        assert client.flush_reports(5) == 40
    check_added_counts(scenario, {values: (1, 3)})
    scenario.cluster.register_metric(UNREGISTERED_METRIC)
    time.sleep(SETTLE_TIME_S)
    client.open_store(tmp_path / "store", options)
    assert (client.flush_reports(), client.drop_reasons) == (0, [])


def test_metric_that_gets_422_blocks_no_other(create_scenario, start_client, tmp_path):
    """A proxy lists a metric that the collector refuses."""
    scenario = start_scenario(create_scenario)
    cluster, client, values = scenario.cluster, start_client(), reveal_values(scenario)
    options = build_options(cluster, "direct", (UNREGISTERED_METRIC, METRIC)) | {"max_pending_count": 40}
    statuses = []

    def answer_request(request):
        response = forward_request(cluster.endpoints, get_upstream_url(cluster, "direct"), request)
        statuses.append(response.status)
        if request.path != "/v1/config":
            return response
        document = json.loads(gzip.decompress(response.body))
        document["metrics"].append(options["metrics"][0] | {"threshold": THRESHOLD})
        return Response(200, json.dumps(document).encode())

    with MockServer(answer_request) as proxy:
        client.open_store(tmp_path / "store", route_through_proxy(options, proxy))
        for _ in range(40):
            client.record_values(generate_values(), UNREGISTERED_METRIC)
        assert client.flush_reports(5) == 40 and 422 in statuses
        client.record_values(values)
        assert client.flush_reports(20) == 40
    check_added_counts(scenario, {values: (1, 1)})


@pytest.mark.parametrize("start_client", ["typescript"], indirect=True)
@pytest.mark.parametrize("path", ["mixing", "direct"])
def test_processes_that_share_a_store_are_one_client(create_scenario, start_client, tmp_path, path):
    scenario = start_scenario(create_scenario)
    options, values = build_options(scenario.cluster, path), reveal_values(scenario)

    def report_repeatedly(client):
        client.open_store(tmp_path / "store", options)
        for _ in range(10):
            client.record_values(values)
            client.flush_reports(0.3)
        return client.flush_reports()

    with ThreadPoolExecutor() as pool:
        assert set(pool.map(report_repeatedly, [start_client() for _ in range(4)])) == {0}
    check_added_counts(scenario, {values: (1, 40)})


@pytest.mark.parametrize("path", PATHS)
def test_answer_of_a_proxy_drops_no_report(create_scenario, start_client, tmp_path, path):
    """The proxy answers all POSTs of one session with a status of its own, or loses the response."""
    scenario = start_scenario(create_scenario)
    cluster, client, expected_counts = scenario.cluster, start_client(), {}
    problem_headers = {"content-type": "application/problem+json"}
    answers = [Response(status, b"<html>proxy</html>") for status in (200, 400, 410, 413, 422)]
    answers += [
        Response(status, json.dumps({"status": status, "detail": "route is gone"}).encode(), problem_headers)
        for status in (400, 410, 413)
    ]
    answers.append(Response(NO_RESPONSE))
    for index, answer in enumerate(answers):
        values, store = reveal_values(scenario), tmp_path / f"store-{index}"
        expected_counts[values] = (1, 1)

        def answer_request(request, answer=answer):
            # The report is the second POST of the oblivious path, whose first asks for the configuration.
            is_report = request.method == "POST" and (path != "oblivious" or len(proxy.requests) > 1)
            if not is_report or answer.status == NO_RESPONSE:
                response = forward_request(cluster.endpoints, get_upstream_url(cluster, path), request)
            return answer if is_report else response

        with MockServer(answer_request) as proxy:
            client.open_store(store, route_through_proxy(build_options(cluster, path), proxy))
            client.record_values(values)
            wait_until(
                lambda: client.flush_reports(2) != 1 or len(omit_evaluations(proxy.requests)) > 1,
                "the proxy has a report",
            )
            assert client.flush_reports(0.5) == 1, answer
        client.open_store(store, build_options(cluster, path))
        assert (client.flush_reports(), client.drop_reasons) == (0, []), answer
    check_added_counts(scenario, expected_counts)


@pytest.mark.parametrize("path", PATHS)
@pytest.mark.parametrize("status", [429, 503])
def test_retry_after_of_a_proxy_is_obeyed(create_scenario, start_client, tmp_path, path, status):
    scenario = start_scenario(create_scenario)
    cluster, client, values = scenario.cluster, start_client(), reveal_values(scenario)

    def answer_request(request):
        if request in omit_evaluations(proxy.requests)[1:2]:
            return Response(status, b"", {"retry-after": "12"})
        return forward_request(cluster.endpoints, get_upstream_url(cluster, path), request)

    with MockServer(answer_request) as proxy:
        client.open_store(tmp_path / "store", route_through_proxy(build_options(cluster, path), proxy))
        client.record_values(values)
        client.flush_reports(3)
        client.record_values(values)
        assert client.flush_reports(90) == 0
    _, refused_request, next_request, *_ = omit_evaluations(proxy.requests)
    assert next_request.arrival_time - refused_request.arrival_time >= 12
    check_added_counts(scenario, {values: (1, 2)})


@pytest.mark.parametrize("path", ["mixing", "direct"])
def test_measurement_older_than_an_epoch_is_dropped(create_scenario, start_client, tmp_path, path):
    """Each store records offline in epoch N, and returns 1, 2 or 3 epochs later."""
    scenario = start_scenario(create_scenario, "--epoch-length 20s --grace-period 8s")
    client, options = start_client(), build_options(scenario.cluster, path)
    first_epoch, values = scenario.schedule.get_current_epoch() + 1, generate_values()
    sleep_until(scenario.schedule.get_end_time(first_epoch) - 5)
    for age in (1, 2, 3):
        client.open_store(tmp_path / f"store-{age}", options)
        client.record_values(values)
    for age in (1, 2, 3):
        epoch = first_epoch + age
        sleep_until(scenario.schedule.get_end_time(epoch - 1) + 4)
        client.open_store(tmp_path / f"store-{age}", options)
        assert client.flush_reports(10) == 0
        assert client.drop_reasons == ["expired"] * (age - 1)
        scenario.client.deliver_reports(scenario.client.seal_cohort(epoch, values, THRESHOLD))
        check_added_counts(scenario, {values: (1, 1) if age == 1 else (0, 0)}, epoch)


def decapsulate_request(cluster, body):
    """Returns the Binary HTTP message of an Oblivious HTTP request, with the key of the gateway."""
    keys = tomllib.loads((cluster.nodes[1].directory / "ohttp-key.toml").read_text())["key"]
    suite = b"KEM" + oblivious_http.X25519_ID
    secret = oblivious_http.extract_labeled(suite, b"", b"dkp_prk", bytes.fromhex(keys[0]["seed"]))
    key = X25519PrivateKey.from_private_bytes(oblivious_http.expand_labeled(suite, secret, b"sk", b"", 32))
    aead = {1: hpke.AEAD.AES_128_GCM, 3: hpke.AEAD.CHACHA20_POLY1305}[body[6]]
    info = b"message/bhttp request\0" + body[:7]
    return hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, aead).decrypt(body[7:], key, info)


@pytest.mark.parametrize("path", ["mixing", "oblivious"])
def test_requests_do_not_differ_between_clients(create_scenario, start_client, tmp_path, path):
    scenario = start_scenario(create_scenario)
    cluster, client, views, elements = scenario.cluster, start_client(), set(), []

    def describe_request(request):
        outer = request.method, request.path, tuple(request.headers.items()), len(request.body)
        if is_evaluation(request):
            elements.extend(request.body[offset : offset + 32] for offset in range(0, len(request.body), 32))
            return outer
        if path == "mixing":
            return outer, request.body[:8]
        stream = BytesIO(decapsulate_request(cluster, request.body))
        framing = oblivious_http.read_integer(stream)
        *control_and_headers, content = (oblivious_http.read_field(stream) for _ in range(6))
        assert not stream.read().strip(b"\0")
        assert control_and_headers[1:3] == [b"https", b"collector.invalid"]
        return outer, request.body[:7], framing, *control_and_headers, content[:15]

    upstream_url = get_upstream_url(cluster, path)
    with MockServer(lambda request: forward_request(cluster.endpoints, upstream_url, request)) as proxy:
        for index in range(12):
            options = route_through_proxy(build_options(cluster, path), proxy)
            if path == "oblivious":
                options["collector_urls"] = [f"https://collector-{index}.invalid/base-{index}"]
            client.open_store(tmp_path / f"store-{index}", options)
            client.record_values(("x" * index, "", "y"))
            proxy.requests.clear()
            assert client.flush_reports() == 0
            views.add(tuple(map(describe_request, proxy.requests)))
    assert len(views) == 1, views
    assert len(set(elements)) == len(elements), "a blinded element is repeated"


def test_partial_loss_of_the_submit_directory_gives_no_second_share(create_scenario, tmp_path):
    scenario = create_scenario()
    scenario.start_servers()
    cluster, store = scenario.cluster, scenario.cluster.directory / "submit"
    client_counts = {}

    def submit_clients(values, *options):
        lines = ["client_id,outer,middle,inner", *(",".join((f"id{index}", *values)) for index in range(25))]
        (tmp_path / "rows.csv").write_text("\n".join(lines))
        command = [cluster.binary, "submit", f"--directory={cluster.directory}", *options]
        command += [] if options else [f"--metric={METRIC.name}", tmp_path / "rows.csv"]
        return subprocess.run(command, capture_output=True, timeout=120).returncode

    def keep_only(kept_path):
        for path in list_store_files(store):
            if path != kept_path:
                path.unlink()

    damages = DAMAGE | {"keep_only": keep_only, "erase": lambda _: submit_clients((), "--erase")}
    for name, damage in damages.items():
        for file_index in count():
            # An empty store is new only without the marker.
            shutil.rmtree(store, ignore_errors=True)
            store.mkdir()
            (cluster.directory / "submit.marker").unlink()
            values = reveal_values(scenario)
            assert submit_clients(values) == 0
            if file_index == len(files := list_store_files(store)):
                break
            damage(files[file_index])
            submit_clients(values)
            submit_clients(values)
            wait_until(
                lambda values=values: read_added_counts(scenario, values)[0] >= 25, "25 clients are counted"
            )
            scenario.wait_for_reveal()
            client_counts[name, files[file_index].name] = read_added_counts(scenario, values)[0]
    assert set(client_counts.values()) == {25}, client_counts


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=lambda each: each.name)
def test_short_session_delivers_past_a_failed_relay(create_scenario, start_client, tmp_path, fault):
    """A relay and a randomness replica fail at a random time of the first session. Each session has 10 s.

    Only an upload that the freeze interrupts may take longer: it is not hedged, so it times out twice.
    """
    scenario = start_scenario(create_scenario)
    cluster, client, values = scenario.cluster, start_client(), reveal_values(scenario)
    durations_s = []
    for relay_id, relay in cluster.relays.items():
        servers = [relay, cluster.randomness_replicas[1 + relay_id % 2]]
        for index in range(6):
            client.open_store(tmp_path / f"store-{relay_id}-{index}", build_options(cluster, "mixing"))
            for _ in range(25):
                client.record_values(values)
            start_time = time.time()
            timeout_s = 10 + (2 * REQUEST_TIMEOUT_S if (fault, index) == (signal.SIGSTOP, 0) else 0)
            with ThreadPoolExecutor() as pool:
                pending_count = pool.submit(client.flush_reports, timeout_s)
                time.sleep(random.uniform(0, 0.05))
                for server in servers:
                    server.send_signal(fault)
            assert pending_count.result() == 0
            durations_s.append(round(time.time() - start_time, 2))
        for server in servers:
            server.kill_process()
            server.start_process()
        cluster.wait_for_relays()
    scenario.measurements["session_durations_s"] = durations_s
    check_added_counts(scenario, {values: (18, 18 * 25)})


def test_client_that_is_killed_in_each_session_counts_once(create_scenario, start_client, tmp_path):
    scenario = start_scenario(create_scenario)
    options, values = build_options(scenario.cluster, "mixing"), reveal_values(scenario)
    for index in range(41):
        client = start_client()
        client.open_store(tmp_path / "store", options)
        if index == 40:
            assert client.flush_reports() == 0
        else:
            client.record_values(values)
            with ThreadPoolExecutor() as pool:
                pool.submit(client.flush_reports)
                time.sleep(random.expovariate(20))
                client.process.kill()
            client.process.wait()  # It holds the store's lock until it has exited.
    scenario.wait_for_empty_spools()
    check_added_counts(scenario, {values: (1, 40)})
