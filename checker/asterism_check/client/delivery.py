"""Signed configurations, envelopes and uploads of the path through a mixing relay."""

import hashlib
import struct
from contextlib import suppress
from dataclasses import dataclass, replace

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PublicKey

from .schedules import Schedule, get_schedule_id
from .voprf import prefix_length

SUITE = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_128_GCM)
ENVELOPE_COUNTS = (8, 16, 32, 64, 128, 256)
ENVELOPE_OVERHEAD_BYTES = 50
ID_SEPARATOR = bytes(8)
SIGNATURE_BYTES = 64
SUMMARY_FLAG = 2
CONTENT_HEADER = struct.Struct(">QQQIHI32s32s")


@dataclass(frozen=True)
class Configuration:
    schedule: Schedule
    epoch: int
    slot: int
    revision: int
    randomness_key: bytes
    envelope_key: bytes
    metric_ids: tuple[bytes, ...]
    retired_metric_ids: tuple[bytes, ...]

    def clear_variable_fields(self) -> "Configuration":
        """Returns a copy without the fields that may change within an epoch."""
        return replace(self, slot=0, revision=0, metric_ids=(), retired_metric_ids=())


@dataclass(frozen=True)
class Upload:
    epoch: int
    envelopes: tuple[bytes, ...]

    def encode_body(self, is_repeat: bool = False) -> bytes:
        return struct.pack(">BBI", 2, is_repeat, self.epoch) + self._frame_envelopes()

    def compute_receipt(self) -> bytes:
        return hashlib.sha256(self.epoch.to_bytes(4) + self._frame_envelopes()).digest()

    def _frame_envelopes(self) -> bytes:
        return b"".join(map(prefix_length, self.envelopes))


def verify_response(body: bytes, verification_key: bytes) -> tuple[Configuration, bytes]:
    """Returns the default schedule's configuration in a response of version 3, and its list's summary."""
    version, flags, heads_size, head_size = struct.unpack_from(">BBHH", body)
    if version != 3:
        raise ValueError(f"response version is {version}, expected 3")
    head, tail = body[6 : 6 + head_size], body[4 + heads_size :]
    if flags & SUMMARY_FLAG:
        return verify_configuration(head, verification_key, tail), tail
    configuration = verify_configuration(head + tail, verification_key)
    return configuration, hashlib.sha256(tail).digest() + len(configuration.retired_metric_ids).to_bytes(4)


def verify_named_configurations(body: bytes, verification_key: bytes) -> list[Configuration]:
    """Returns the named schedules' configurations in a response of version 3."""
    heads, remainder = [], body[4 : 4 + int.from_bytes(body[2:4])]
    while remainder:
        end_offset = 2 + int.from_bytes(remainder[:2])
        heads.append(remainder[2:end_offset])
        remainder = remainder[end_offset:]
    return [verify_configuration(head, verification_key) for head in heads[1:]]


def verify_configuration(document: bytes, verification_key: bytes, summary: bytes = b"") -> Configuration:
    """With `summary`, `document` is a head, and the result has no metric IDs."""
    context = b"asterism-v2 configuration" if summary else b"asterism-v1 configuration"
    version, signature_count = document[:2]
    if version != 1 or not 1 <= signature_count <= 4:
        raise ValueError(f"version is {version} with {signature_count} signatures, expected 1 with 1 to 4")
    content = document[2 + SIGNATURE_BYTES * signature_count :]
    for offset in range(2, len(document) - len(content), SIGNATURE_BYTES):
        with suppress(InvalidSignature):
            signature = document[offset : offset + SIGNATURE_BYTES]
            key = Ed25519PublicKey.from_public_bytes(verification_key)
            key.verify(signature, context + content + summary)
            break
    else:
        raise ValueError(f"none of {signature_count} signatures verifies under {verification_key.hex()}")
    fields = CONTENT_HEADER.unpack_from(content)
    ids = tuple(each for (each,) in struct.iter_unpack("8s", content[CONTENT_HEADER.size :]))
    separator_index = ids.index(ID_SEPARATOR) if ID_SEPARATOR in ids else len(ids)
    id_lists = ids[:separator_index], ids[separator_index + 1 :]
    if any(list(each) != sorted(each) for each in id_lists):
        raise ValueError("metric_ids or retired_metric_ids are not in ascending order")
    epoch, slot, revision, randomness_key, envelope_key = fields[3:]
    origin_s, length_s, grace_period_s = fields[:3]
    schedule = Schedule(origin_s, length_s, grace_period_s, get_schedule_id(epoch))
    return Configuration(schedule, epoch, slot, revision, randomness_key, envelope_key, *id_lists)


def encode_info(epoch: int) -> bytes:
    return b"asterism-v1 envelope" + epoch.to_bytes(4)


def encrypt_upload(configuration: Configuration, reports: list[bytes], unit_bytes: int = 128) -> Upload:
    """The envelope size follows from the largest of `reports`, and the unit of its layout."""
    size_bytes = -(-(ENVELOPE_OVERHEAD_BYTES + max(map(len, reports))) // unit_bytes) * unit_bytes
    envelope_count = next(count for count in ENVELOPE_COUNTS if count >= len(reports))
    key = X25519PublicKey.from_public_bytes(configuration.envelope_key)
    plaintexts = [
        prefix_length(report) + bytes(size_bytes - ENVELOPE_OVERHEAD_BYTES - len(report))
        for report in reports + [b""] * (envelope_count - len(reports))
    ]
    info = encode_info(configuration.epoch)
    return Upload(configuration.epoch, tuple(SUITE.encrypt(each, key, info) for each in plaintexts))
