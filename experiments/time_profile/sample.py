"""Samples one machine and its process once per second, as JSON lines, until the process ends.

Usage: sample.py ROLE PROCESS_ID [METRICS_URL [CLUSTER_FILE]]

CLUSTER_FILE supplies the CA and the operator token that a node's metrics need. Linux only.
"""

import json
import os
import ssl
import sys
import time
import urllib.request
from pathlib import Path

CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
TICKS_PER_S = os.sysconf("SC_CLK_TCK")


def read_machine() -> dict[str, float]:
    """Returns cumulative counters: seconds per CPU state, of disk stalls, and TCP segments."""
    ticks = Path("/proc/stat").read_text().split()[1:9]
    counters = {state: int(count) / TICKS_PER_S for state, count in zip(CPU_STATES, ticks, strict=True)}
    counters["disk_stall_s"] = int(Path("/proc/pressure/io").read_text().split()[4].split("=")[1]) / 1e6
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = [line.split() for line in lines if line.startswith("Tcp:")]
    tcp = dict(zip(names, values, strict=True))
    counters["sent_segments"] = int(tcp["OutSegs"])
    counters["retransmitted_segments"] = int(tcp["RetransSegs"])
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        name, fields = line.split(":")
        counters[f"sent_bytes:{name.strip()}"] = int(fields.split()[8])
    return counters


def read_process(process_id: int) -> dict[str, float]:
    fields = Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()
    return {
        "process_user_s": int(fields[11]) / TICKS_PER_S,
        "process_system_s": int(fields[12]) / TICKS_PER_S,
        "rss_bytes": int(fields[21]) * os.sysconf("SC_PAGE_SIZE"),
    }


def read_metrics(url: str, cluster: dict[str, str] | None) -> dict[str, float]:
    """Returns no metric if the server does not answer in time."""
    headers = {"Authorization": f"Bearer {cluster['operator_token']}"} if cluster else {}
    context = ssl.create_default_context(cadata=cluster["ca_certificate"]) if cluster else None
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )
    try:
        with opener.open(urllib.request.Request(url, headers=headers), timeout=5) as response:
            lines = response.read().decode().splitlines()
    except OSError:
        return {}
    pairs = (line.rsplit(" ", 1) for line in lines if line.startswith("asterism_") and "_bucket" not in line)
    return {name.removeprefix("asterism_"): float(value) for name, value in pairs}


def main() -> None:
    role, process_id = sys.argv[1], int(sys.argv[2])
    cluster = json.loads(Path(sys.argv[4]).read_text()) if len(sys.argv) > 4 else None
    while True:
        try:
            counters = read_machine() | read_process(process_id)
        except (FileNotFoundError, ProcessLookupError):
            return
        counters["time_s"] = time.time()
        if len(sys.argv) > 3:
            counters |= read_metrics(sys.argv[3], cluster)
        print(json.dumps({"role": role, "counters": counters}), flush=True)
        time.sleep(1 - time.time() % 1)


if __name__ == "__main__":
    main()
