"""The client against the protocol's test vectors."""

import json
from pathlib import Path

import pytest
import rbcl

from asterism_check.client import voprf
from asterism_check.client.sealing import ClientState, Domain, Metric, derive_layers, seal_report

pytestmark = pytest.mark.short

VECTORS, COMPACT_VECTORS = (
    json.loads((Path(__file__).parents[2] / f"crates/protocol/tests/data/{name}-vectors.json").read_text())
    for name in ("protocol", "compact")
)
PRIVATE_KEY = bytes.fromhex(VECTORS["oprf_private_key"])
PUBLIC_KEY = bytes.fromhex(VECTORS["oprf_public_key"])


def parse_metric(definition):
    attributes = definition["attributes"]
    domains = tuple(
        Domain(tuple(each.get("values", ())), each.get("fallback"), tuple(each.get("boundaries", ())))
        for each in attributes
    )
    return Metric(
        definition["name"],
        tuple((each["name"], each["max_bytes"]) for each in attributes),
        definition["threshold"],
        domains if definition.get("compact") else (),
        definition.get("schedule", ""),
    )


METRIC = parse_metric(VECTORS["metric"])


def evaluate_element(blinded, private_key=PRIVATE_KEY):
    """BlindEvaluate of RFC 9497 for one element."""
    public_key = voprf.multiply_generator(private_key)
    evaluated = voprf.multiply_element(private_key, blinded)
    blinded_sum, evaluated_sum = voprf.compute_composites(public_key, [blinded], [evaluated])
    nonce = voprf.hash_to_scalar(blinded)
    commitments = voprf.multiply_generator(nonce), voprf.multiply_element(nonce, blinded_sum)
    transcript = voprf.prefix_length(public_key, blinded_sum, evaluated_sum, *commitments)
    challenge = voprf.hash_to_scalar(transcript + b"Challenge")
    product = rbcl.crypto_core_ristretto255_scalar_mul(challenge, private_key)
    return evaluated + challenge + rbcl.crypto_core_ristretto255_scalar_sub(nonce, product)


@pytest.mark.parametrize("vectors", [VECTORS, COMPACT_VECTORS], ids=["standard", "compact"])
def test_reports_match_the_vectors(vectors):
    epoch, client = vectors["epoch"], ClientState(bytes.fromhex(vectors["client_secret"]))
    metric = parse_metric(vectors["metric"])
    assert metric.compute_digest().hex() == vectors["metric_digest"]
    assert len(vectors["reports"]) == 3
    for vector in vectors["reports"]:
        values = tuple(vector["values"])
        inputs = [metric.encode_input(epoch, values[: index + 1]) for index in range(len(values))]
        outputs = [voprf.evaluate_inputs([data], PUBLIC_KEY, evaluate_element)[0] for data in inputs]
        assert [output.hex() for output in outputs] == [layer["randomness"] for layer in vector["layers"]]
        layers = client.attach_shares(derive_layers(metric, epoch, values, outputs))
        report = seal_report(metric, epoch, vector["slot"], bytes.fromhex(vector["nonce"]), layers)
        assert report.hex() == vector["report"]


def test_evaluation_under_another_key_is_rejected():
    other_key = voprf.hash_to_scalar(b"other key")
    with pytest.raises(voprf.ProofError):
        voprf.evaluate_inputs([b"input"], PUBLIC_KEY, lambda blinded: evaluate_element(blinded, other_key))


def test_every_altered_response_byte_is_rejected():
    for index in range(96):

        def alter_response(blinded, index=index):
            response = bytearray(evaluate_element(blinded))
            response[index] ^= 0x80
            return bytes(response)

        with pytest.raises(voprf.ProofError):
            voprf.evaluate_inputs([b"input"], PUBLIC_KEY, alter_response)


def test_oversized_value_is_rejected():
    assert derive_layers(METRIC, 0, ("", "", "ééé"), [bytes(64)] * 3)
    with pytest.raises(ValueError, match="7 bytes, max_bytes is 6"):
        derive_layers(METRIC, 0, ("", "", "éééx"), [bytes(64)] * 3)
