"""The uploader against the delivery vectors."""

import json
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from asterism_check.client.delivery import (
    SUITE,
    Upload,
    encode_info,
    encrypt_upload,
    verify_configuration,
    verify_response,
)
from asterism_check.client.schedules import Schedule, can_carry, find_carrier

pytestmark = pytest.mark.short

VECTORS = json.loads(
    (Path(__file__).parents[2] / "crates/envelope/tests/data/delivery-vectors.json").read_text()
)
DOCUMENT = bytes.fromhex(VECTORS["configuration"])
KEYS = [bytes.fromhex(key) for key in VECTORS["verification_keys"]]


@pytest.mark.parametrize("key", KEYS)
def test_configuration_matches_the_vectors(key):
    configuration = verify_configuration(DOCUMENT, key)
    assert configuration.schedule == Schedule(**VECTORS["schedule"])
    for name in ("epoch", "slot", "revision"):
        assert getattr(configuration, name) == VECTORS[name]
    for name in ("randomness_key", "envelope_key"):
        assert getattr(configuration, name).hex() == VECTORS[name]
    assert [metric_id.hex() for metric_id in configuration.metric_ids] == VECTORS["metric_ids"]
    with pytest.raises(ValueError, match="signatures verifies"):
        verify_configuration(DOCUMENT[:-1] + b"\xff", key)


@pytest.mark.parametrize("key", KEYS)
def test_summary_matches_the_full_list_of_the_vectors(key):
    short_body, full_body = (
        bytes.fromhex(VECTORS["long_list"][f"{name}_response"]) for name in ("summary", "full")
    )
    (short, summary), (full, expected_summary) = (
        verify_response(body, key) for body in (short_body, full_body)
    )
    assert (short.clear_variable_fields(), summary) == (full.clear_variable_fields(), expected_summary)
    assert (len(full.metric_ids), len(full.retired_metric_ids)) == (30, 2)
    with pytest.raises(ValueError, match="signatures verifies"):
        verify_response(short_body[:-1] + b"\xff", key)


def test_retired_metrics_follow_a_zero_separator():
    key, retired_id = Ed25519PrivateKey.from_private_bytes(bytes(32)), (1).to_bytes(8)
    content = DOCUMENT[2 + 64 * DOCUMENT[1] :] + bytes(8) + retired_id
    document = b"\x01\x01" + key.sign(b"asterism-v1 configuration" + content) + content
    configuration = verify_configuration(document, key.public_key().public_bytes_raw())
    assert [metric_id.hex() for metric_id in configuration.metric_ids] == VECTORS["metric_ids"]
    assert configuration.retired_metric_ids == (retired_id,)
    before_retirement = verify_configuration(DOCUMENT, KEYS[0])
    assert configuration.clear_variable_fields() == before_retirement.clear_variable_fields()


def test_upload_matches_the_vectors():
    def decrypt_envelopes(upload):
        key = X25519PrivateKey.from_private_bytes(bytes.fromhex(VECTORS["envelope_private_key"]))
        return [SUITE.decrypt(envelope, key, encode_info(upload.epoch)) for envelope in upload.envelopes]

    body, envelopes, offset = bytes.fromhex(VECTORS["upload_2"]), [], 6
    while offset < len(body):
        envelopes.append(body[offset + 2 :][: int.from_bytes(body[offset : offset + 2])])
        offset += 2 + len(envelopes[-1])
    expected = Upload(VECTORS["epoch"], tuple(envelopes))
    assert (expected.encode_body(True), expected.compute_receipt().hex()) == (body, VECTORS["receipt_2"])
    # The last report and the last envelope are of a wide class, which this client does not use.
    reports = [bytes.fromhex(report) for report in VECTORS["reports_2"][:-1]]
    upload = encrypt_upload(verify_configuration(DOCUMENT, KEYS[0]), reports)
    assert decrypt_envelopes(upload) == decrypt_envelopes(expected)[:-1]


def test_epochs_and_carriers_match_the_vectors():
    vectors = json.loads(
        (Path(__file__).parents[2] / "crates/protocol/tests/data/schedule-vectors.json").read_text()
    )
    schedules = [Schedule(**each) for each in (vectors["schedule"], *vectors["named_schedules"])]
    for case in vectors["cases"]:
        epochs = [schedule.get_epoch(case["unix_s"]) for schedule in schedules]
        for schedule, epoch, expected in zip(schedules, epochs, case["epochs"], strict=True):
            assert (epoch, schedule.get_start_time(epoch), schedule.get_close_time(epoch)) == (
                expected["epoch"],
                expected["start_s"],
                expected["close_s"],
            )
            assert [other for other in epochs if can_carry(schedules, epoch, other)] == expected["can_carry"]
            assert find_carrier(schedules, epoch, case["unix_s"]) == epochs[1]
