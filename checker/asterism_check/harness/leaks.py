"""Byte searches for sealed data in files, logs and responses."""

import json
import math
import random
import re
from collections.abc import Iterable

from ..client.schedules import get_schedule_id
from ..record.model import Model
from ..record.recording_client import VALUE_PATTERN, create_metric
from .cluster import Cluster

SAMPLED_SHARE_COUNT = 12


def find_files(cluster: Cluster, patterns: list[bytes]) -> list[str]:
    """Returns the files of any server that contain one of `patterns`."""
    return [
        str(path)
        for server in cluster.list_servers()
        for path, content in server.read_files()
        if any(pattern in content for pattern in patterns)
    ]


def sample_sealed_shares(model: Model, epoch: int) -> list[bytes]:
    """Returns x coordinates from the outermost sealed layers of reports, at any depth."""
    groups = model.attempted[epoch]
    share_xs = [
        bytes.fromhex(x)
        for prefix, group in groups.items()
        if group.reveal_time == math.inf and (len(prefix) == 1 or groups[prefix[:-1]].reveal_time < math.inf)
        for x in group.share_xs
    ]
    return random.sample(share_xs, min(len(share_xs), SAMPLED_SHARE_COUNT))


def find_leaks(cluster: Cluster, model: Model, other_values: Iterable[str]) -> list[str]:
    """P2: no file or response has a sealed value, and no log or response has a sealed share."""
    revealed_values = {value.encode() for value in other_values} | {
        prefix[-1].encode()
        for groups in model.attempted.values()
        for prefix, group in groups.items()
        if group.reveal_time < math.inf
    }
    epoch = max(report.epoch for report in model.reports.values())
    share_texts = [
        text.encode()
        for x in sample_sealed_shares(model, epoch)
        for text in (x.hex(), x.hex().upper(), str(int.from_bytes(x)), json.dumps(list(x))[1:-1])
    ]
    leaks = []

    def search_content(source: str, content: bytes, is_text: bool) -> None:
        if sealed_values := set(re.findall(VALUE_PATTERN, content)) - revealed_values:
            leaks.append(f"{source} contains the sealed value {sealed_values.pop()!r}")
        if is_text and any(text in content for text in share_texts):
            leaks.append(f"{source} contains a sealed share")

    for server in cluster.list_servers():
        for path, content in server.read_files():
            search_content(str(path), content, path == server.log_path)
    metric = create_metric(model.schedules[get_schedule_id(epoch)])
    metric_route = f"/v1/epochs/{epoch}/metrics/{metric.name}"
    routes = ["/metrics", "/v1/status", "/v1/epochs", f"{metric_route}/values?limit=10000"]
    routes += [f"{metric_route}/breakdown?limit=10000&attribute={name}" for name, _ in metric.attributes]
    for url in cluster.list_urls("operator"):
        for route in routes:
            search_content(url + route, cluster.endpoints.query_operator(url + route).body, True)
    return leaks
