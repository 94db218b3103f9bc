"""Partitions between nodes. Clients and readers still reach every node, including isolated ones."""

import time

import pytest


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
