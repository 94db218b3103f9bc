import sys

from asterism_client import Client

from metrics import DEFINITIONS, Metrics, parse_class_type_label, parse_quotes_and_more_type_label

client = Client.open_for_test(DEFINITIONS)
metrics = Metrics(client)
metrics.record_language(locale="es", platform="linux")
metrics.record_class(self_="a", in_="b", client="default", type="init")
for argument in sys.argv[1:]:
    metrics.record_quotes_and_more(type=parse_quotes_and_more_type_label(bytes.fromhex(argument).decode()))
metrics.add_launches()
metrics.add_launches(amount=6)
metrics.add_bytes(amount_="up", amount=-3)
metrics.set_tabs(count=42)
metrics.set_zoom(factor=1.5)
assert parse_class_type_label("absent") is None
# INVALID CALLS
for measurement in client.get_status().pending:
    print(measurement.metric_name, *(value.encode().hex() for value in measurement.values))
