import logging
import sys
import time
from pathlib import Path

from asterism_client import Client

from metrics import DEFINITIONS, Metrics

logging.basicConfig(level=logging.INFO)
config = Path("client.json").read_text()
with Client(config, sys.argv[1], definitions=DEFINITIONS) as client:
    metrics = Metrics(client)
    for _ in range(7):
        metrics.add_searches(engine="wikipedia")

    # An application keeps running here. The client sends the count after the epoch's end.
    while not (sent := client.get_status().sent):
        time.sleep(1)
    print("sent", *sent[0].values)
