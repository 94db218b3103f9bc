"""A replica whose memory has changed, and the replicas that copy it."""

from pathlib import Path

from asterism_check.client.sealing import Metric
from asterism_check.polling import wait_until

from .conftest import DeploymentFactory
from .deployment import format_schedule, seal_singletons
from .expectation import check_promise, known_issue

pytestmark = known_issue

FILLER_METRIC = Metric("filler", tuple((f"text_{index}", 1000) for index in range(8)))
READ_SIZE_BYTES = 1 << 24


def replace_in_memory(process_id: int, old: bytes, new: bytes) -> None:
    """Changes each copy of `old` in the heap of the test's own child process."""
    with open(f"/proc/{process_id}/mem", "r+b", buffering=0) as memory:
        for line in Path(f"/proc/{process_id}/maps").read_text().splitlines():
            addresses, permissions, *fields = line.split()
            if permissions != "rw-p" or fields[-1].startswith("/"):
                continue
            start, end = (int(text, 16) for text in addresses.split("-"))
            for address in range(start, end, READ_SIZE_BYTES):
                memory.seek(address)
                content, offset = memory.read(min(READ_SIZE_BYTES, end - address)), -1
                while (offset := content.find(old, offset + 1)) >= 0:
                    memory.seek(address + offset)
                    memory.write(new)


def test_known_issue_copy_of_a_diverged_leader_outvotes_the_intact_replica(
    create_deployment: DeploymentFactory,
) -> None:
    deployment = create_deployment(f"--shard-count=1 {format_schedule(3600, 90)}", [FILLER_METRIC])
    cluster, expected = deployment.cluster, {"original-value": 100}
    deployment.start_servers()
    deployment.deliver_cohort("original-value", 100)
    deployment.wait_for_counts(expected)
    leader_id = cluster.wait_for_status()["epochs"][0]["shards"][0]["leader"]
    leader = deployment.nodes[leader_id]
    assert leader.process
    replace_in_memory(leader.process.pid, b"original-value", b"modified-value")
    while not leader.list_files("epochs/0/*/shard-*/files/*/*"):
        deployment.deliver_reports(seal_singletons(FILLER_METRIC, 0, 100))
    erased_id = next(node_id for node_id in deployment.nodes if node_id != leader_id)
    cluster.kill_nodes(erased_id)
    wait_until(lambda: "results_disputed" in deployment.describe_causes(), "the results are disputed", 120)
    deployment.nodes[erased_id].erase_disk()
    cluster.start_nodes(erased_id)
    wait_until(lambda: deployment.fetch_epoch_state(0) == "closed", "epoch 0 is closed")
    counts, is_marked = wait_until(lambda: deployment.read_counts(0, erased_id), "epoch 0 is readable")
    check_promise(counts == expected or is_marked, f"the final counts are {counts}, expected {expected}")
