"""Partitions between nodes. Clients and readers still reach every node, including isolated ones."""

import json
import time

import pytest

from asterism_check.polling import wait_until
from asterism_check.record.recording_client import METRIC, generate_values


def start_with_proxies(create_scenario, node_count):
    scenario = create_scenario(f"--nodes {node_count}")
    scenario.cluster.enable_proxies()
    return scenario, scenario.start_with_load()


@pytest.mark.parametrize(
    ("direction", "node_count"),
    [
        pytest.param("both", 3, marks=pytest.mark.short),
        ("both", 5),
        ("outgoing", 3),
        ("incoming", 3),
        ("incoming", 5),
    ],
)
def test_isolated_minority(create_scenario, direction, node_count):
    scenario, cluster = start_with_proxies(create_scenario, node_count)
    for first_id in (1, 2, 3):
        minority = list(range(first_id, first_id + node_count // 2))
        majority = sorted(set(cluster.nodes) - set(minority))
        if direction != "incoming":
            cluster.network.block_links(minority, majority)
        if direction != "outgoing":
            cluster.network.block_links(majority, minority)
        url = cluster.nodes[first_id].get_url("collector")
        assert scenario.client.post_reports(url, [scenario.client.seal_singleton(0)], 60) == [503]
        scenario.wait_for_reveal(*majority)
        cluster.network.heal_links()
        scenario.wait_for_reveal()
    scenario.check_promises()


def test_cached_queries_are_never_stale(create_scenario):
    """P3 for the routes that the history does not record: an isolated node fails or has the latest count."""
    scenario, cluster = start_with_proxies(create_scenario, 3)
    values = generate_values()

    def read_client_counts(node_id):
        url = f"{cluster.nodes[node_id].get_url('operator')}/v1/epochs/0/metrics/{METRIC.name}"
        client_counts = []
        for route in ("values?", "breakdown?attribute=inner&", f"trend?value={values[1]}&"):
            response = cluster.endpoints.query_operator(f"{url}/{route}prefix={values[0]}", 3)
            if response.status == 200:
                body = json.loads(response.body)
                rows = body["points"][-1]["counts"] if "points" in body else body["values"]
                client_counts.append(sum(row["clients"] for row in rows if row))
        return client_counts

    def wait_for_count(node_id, expected):
        wait_until(lambda: read_client_counts(node_id) == [expected] * 3, f"node {node_id} counts {expected}")

    assert scenario.client.deliver_reports(scenario.client.seal_cohort(0, values, 50)) == 50
    for node_id, client_count in ((1, 51), (2, 52), (3, 53)):
        wait_for_count(node_id, client_count - 1)
        majority = sorted(set(cluster.nodes) - {node_id})
        cluster.network.partition_nodes([node_id], majority)
        reports = scenario.client.seal_cohort(0, values, 1)
        assert scenario.client.deliver_reports(reports, cluster.list_urls("collector", *majority)) == 1
        wait_for_count(majority[0], client_count)
        assert set(read_client_counts(majority[1]) + read_client_counts(node_id)) <= {client_count}
        cluster.network.heal_links()
        assert set(read_client_counts(node_id)) <= {client_count}
    scenario.check_promises()


def test_one_broken_link(create_scenario):
    scenario, cluster = start_with_proxies(create_scenario, 3)
    for left_id, right_id in ((1, 2), (2, 3), (3, 1)):
        cluster.network.block_links([left_id], [right_id])
        scenario.wait_for_reveal()
        cluster.network.block_links([right_id], [left_id])
        time.sleep(3)
        for node_id in cluster.nodes:
            scenario.wait_for_reveal(node_id)
        cluster.network.heal_links()
    scenario.check_promises()


def test_two_majorities_that_share_one_node(create_scenario):
    scenario, cluster = start_with_proxies(create_scenario, 5)
    for left_ids, right_ids in (([1, 2], [4, 5]), ([2, 4], [3, 5])):
        cluster.network.partition_nodes(left_ids, right_ids)
        time.sleep(5)
        scenario.wait_for_reveal()
        cluster.network.block_links(cluster.nodes, cluster.nodes)
        time.sleep(5)
        cluster.network.heal_links()
        scenario.wait_for_reveal()
    scenario.check_promises()
