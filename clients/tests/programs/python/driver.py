"""Performs the commands of crates/client/tests/client/binding_scenarios.rs."""

import sys
from datetime import timedelta

from asterism_client import Client, ClientError, ClientEvent, EventKind

now_ms = int(sys.argv[3])


def print_event(event: ClientEvent) -> None:
    if event.drop_reason:
        print("dropped", event.drop_reason.name, flush=True)
    elif event.kind == EventKind.STATE_LOST:
        print("state_lost", flush=True)


client = Client(
    sys.argv[1], sys.argv[2], listener=print_event, sends_automatically=False, clock=lambda: now_ms
)
for line in sys.stdin:
    time, command, *arguments = line.split()
    now_ms, delay = int(time), timedelta()
    try:
        match command:
            case "record":
                client.record(arguments[0], arguments[1:])
            case "add":
                client.add(arguments[0], arguments[2:], int(arguments[1]))
            case "set":
                client.set(arguments[0], arguments[1:])
            case "set_enabled":
                client.set_enabled(arguments[0] == "true")
            case "flush":
                client.flush(30)
            case "process_pending":
                delay = client.process_pending()
    except ClientError as error:
        print("error", error.code)
    client.save()
    status = client.get_status()
    for kind, items in [("pending", status.pending), ("sent", status.sent)]:
        for item in items:
            print(kind, item.metric_name, item.count, item.aggregate_value, *item.values)
    delay_ms = delay // timedelta(milliseconds=1)
    print("done", delay_ms, str(status.is_enabled).lower(), status.pending_count, flush=True)
