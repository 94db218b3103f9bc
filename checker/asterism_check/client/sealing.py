"""Metrics, layers and reports. Layers are plain data, so a test can alter one before encryption."""

import hashlib
import hmac
import json
import os
from dataclasses import dataclass, field, replace
from itertools import pairwise

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from .voprf import prefix_length

PRIME = 2**128 - 159
NO_SHARE = bytes(32)
HEADER_SIZE = 27

Values = tuple[str, ...]


@dataclass(frozen=True)
class Domain:
    """The enumeration or the explicit boundaries of an attribute of a compact metric. Text has neither."""

    values: Values = ()
    fallback: str | None = None
    boundaries: tuple[int, ...] = ()

    def list_labels(self) -> Values:
        if not self.boundaries:
            return self.values
        inner_labels = (f"[{start},{end})" for start, end in pairwise(self.boundaries))
        return (f"<{self.boundaries[0]}", *inner_labels, f">={self.boundaries[-1]}")

    def encode_definition(self) -> bytes:
        fallback_number = 0 if self.fallback is None else self.values.index(self.fallback) + 1
        encoding = len(self.values).to_bytes(2) + prefix_length(*map(encode_value, self.values))
        encoding += fallback_number.to_bytes(2) + len(self.boundaries).to_bytes(2)
        return encoding + b"".join(boundary.to_bytes(4, signed=True) for boundary in self.boundaries)


@dataclass(frozen=True)
class Metric:
    name: str
    attributes: tuple[tuple[str, int], ...]
    threshold: int = 50
    # One per attribute if the metric is compact, and otherwise none.
    domains: tuple[Domain, ...] = ()
    schedule: str = ""

    def get_domain(self, layer_index: int) -> Domain:
        return self.domains[layer_index] if self.domains else Domain()

    def compute_digest(self) -> bytes:
        encoding = prefix_length(self.name.encode()) + self.threshold.to_bytes(2)
        encoding += bytes([len(self.attributes)])
        for name, max_bytes in self.attributes:
            encoding += prefix_length(name.encode()) + max_bytes.to_bytes(2)
        base_digest = hashlib.sha256(b"asterism-v1 metric" + encoding).digest()
        if not self.domains and not self.schedule:
            return base_digest
        encoding = base_digest + prefix_length(self.schedule.encode()) + bytes([bool(self.domains)])
        for layer_index in range(len(self.attributes)):
            encoding += self.get_domain(layer_index).encode_definition()
        return hashlib.sha256(b"asterism-v2 metric" + encoding).digest()

    def encode_field(self, layer_index: int, text: str) -> bytes:
        """Returns the value field of a layer."""
        (name, max_bytes), value = self.attributes[layer_index], encode_value(text)
        if labels := self.get_domain(layer_index).list_labels():
            return labels.index(text).to_bytes(1 if len(labels) <= 256 else 2)
        if len(value) > max_bytes:
            raise ValueError(f"value of {name} has {len(value)} bytes, max_bytes is {max_bytes}")
        length_size = 1 if self.domains and max_bytes <= 255 else 2
        return len(value).to_bytes(length_size) + value.ljust(max_bytes, b"\0")

    def encode_input(self, epoch: int, prefix: Values = ()) -> bytes:
        """Returns the OPRF input of `prefix`. That of the empty prefix is the protocol's `context`."""
        return self.compute_digest() + epoch.to_bytes(4) + prefix_length(*map(encode_value, prefix))

    def format_toml(self) -> str:
        attributes = []
        for layer_index, (name, max_bytes) in enumerate(self.attributes):
            fields = {"name": name, "max_bytes": max_bytes} | vars(self.get_domain(layer_index))
            pairs = (f"{key} = {json.dumps(each)}" for key, each in fields.items() if each not in (None, ()))
            attributes.append(f"{{ {', '.join(pairs)} }}")
        text = f'[[metric]]\nname = "{self.name}"\nthreshold = {self.threshold}\n'
        text += "compact = true\n" if self.domains else ""
        text += f'schedule = "{self.schedule}"\n' if self.schedule else ""
        return text + f"attributes = [{', '.join(attributes)}]\n"


@dataclass(frozen=True)
class Layer:
    tag: bytes
    key: bytes
    coefficients: tuple[int, ...]
    padded_value: bytes
    share: bytes = NO_SHARE
    x_size: int = 16


@dataclass
class ClientState:
    """The state of one client in one epoch. It is not persisted, so it suits simulated clients only."""

    secret: bytes = field(default_factory=lambda: os.urandom(32))
    shared_tags: set[bytes] = field(default_factory=set)

    def attach_share(self, layer: Layer) -> Layer:
        """Returns `layer` with this client's share, unless an earlier report carried it."""
        if layer.tag in self.shared_tags:
            return layer
        self.shared_tags.add(layer.tag)
        mac = hmac.digest(self.secret, b"asterism-v1 x" + layer.tag, "sha256")
        x = int.from_bytes(mac[: layer.x_size]) % (min(256**layer.x_size, PRIME) - 1) + 1
        y = 0
        for coefficient in reversed(layer.coefficients):
            y = (y * x + coefficient) % PRIME
        return replace(layer, share=x.to_bytes(layer.x_size) + y.to_bytes(16))

    def attach_shares(self, layers: list[Layer]) -> list[Layer]:
        return [self.attach_share(layer) for layer in layers]


def derive_layers(metric: Metric, epoch: int, values: Values, randomness: list[bytes]) -> list[Layer]:
    """Returns the layers of a measurement without shares, outermost first."""
    layers = []
    tag = bytes(16)
    context = metric.encode_input(epoch)
    x_size = 6 if metric.domains else 16
    for index, text, output in zip(range(len(metric.attributes)), values, randomness, strict=True):
        value = encode_value(text)
        stream = hashlib.shake_128(b"asterism-v1 polynomial" + output).digest(16 * metric.threshold)
        coefficients = tuple(int.from_bytes(stream[i : i + 16]) % PRIME for i in range(0, len(stream), 16))
        secret = coefficients[0].to_bytes(16)
        tag = hash_truncated(b"asterism-v1 tag" + context + tag + secret + prefix_length(value))
        key = hash_truncated(b"asterism-v1 key" + secret)
        layers.append(
            Layer(tag, key, coefficients, metric.encode_field(index, text), bytes(x_size + 16), x_size)
        )
    return layers


def seal_report(metric: Metric, epoch: int, slot: int, nonce: bytes, layers: list[Layer]) -> bytes:
    header = b"\x01" + metric.compute_digest()[:8] + epoch.to_bytes(4) + slot.to_bytes(2) + nonce
    parent_tag = digest = bytes(16)
    associated_data = []
    for layer in layers:
        digest = hash_truncated(digest + layer.share)
        associated_data.append(header + parent_tag + layer.tag + digest)
        parent_tag = layer.tag
    sealed = b""
    for layer in reversed(layers):
        ciphertext = AESGCM(layer.key).encrypt(nonce, layer.padded_value + sealed, associated_data.pop())
        sealed = layer.tag + layer.share + ciphertext
    return header + sealed


def seal_group(metric: Metric, epoch: int, values: Values, client_count: int) -> list[bytes]:
    """Returns one report per new client. Local randomness replaces the OPRF, so each call has new tags."""
    layers = derive_layers(metric, epoch, values, [os.urandom(64) for _ in values])
    return [
        seal_report(metric, epoch, 0, os.urandom(12), ClientState().attach_shares(layers))
        for _ in range(client_count)
    ]


def encode_value(text: str) -> bytes:
    """Surrogate escapes become raw bytes, which lets a test report a value that is not UTF-8."""
    return text.encode(errors="surrogateescape")


def hash_truncated(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()[:16]
